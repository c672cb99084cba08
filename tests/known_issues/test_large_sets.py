"""Set algebra on large sets."""


from cluster import Cluster
from open_bugs import open_bug


def database(c):
    """Creates acme, and returns its primary and another host."""
    c.create("acme")
    primary = c.settled("acme")["primary"]
    return primary, next(host for host in c.names("host") if host != primary)


def reply(client, *command):
    """The reply, even if it is an error."""
    try:
        return client.pipeline([command])[0]
    except OSError as e:
        return e


@open_bug("11.104", every_time=False)
def test_a_large_union_is_told_to_try_again_for_ever():
    """TRYAGAIN means "wait a moment and send it again" (tenants.md, Errors). A command that can
    never succeed gets another error."""
    with Cluster(interval="7d") as c:
        primary, _ = database(c)
        with c.connect("acme", primary, timeout=30) as client:
            for key in "ab":
                c.ask(
                    "acme",
                    [
                        ("SADD", key, *(f"{key}{n}" for n in range(at, at + 5000)))
                        for at in range(0, 500000, 5000)
                    ],
                    host=primary,
                    seconds=120,
                )
            answers = [reply(client, "SUNIONSTORE", "both", "a", "b") for _ in range(3)]
        assert not all(
            str(answer).startswith("TRYAGAIN") for answer in answers
        ), f"three tries of three got: {answers[-1]}"
