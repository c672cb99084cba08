"""Nobody is told to wipe a disk that may have a database's only copy."""


def test_removing_a_host_says_to_keep_what_may_be_the_only_copy(cluster):
    cluster.create("acme").set("key", "value")
    cluster.kill(*cluster.names("host"))
    asked = cluster.run("host", "remove", "host-0", check=False).stderr
    assert "the only copy of 'acme'" in asked and "wipe" not in asked
