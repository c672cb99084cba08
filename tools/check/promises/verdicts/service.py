"""Whether service went on, or came back in time, and whether the drills' own probes passed."""
import math

from ..record import Event
from ..wire import LONE
from .hearing import Hearing, brief

FAILOVER_S = {"S1": 0.5, "S2": 1.5, "S19": 4.5, "S3": 5}
PAUSE_S = 0.2


def outlived_its_host(hearing: Hearing, request: Event) -> bool:
    """Whether its connection had lain idle since before its host was last stopped."""
    stops = [fault["t"] for fault in hearing.faults_during(0, request["t0"])
             if request["host"] in fault["nodes"] and fault["kind"] in ("SIGTERM", "kill -9")]
    return any(op["conn"] == request.get("conn") and op["db"] == request["db"]
               and op["t0"] < max(stops, default=0) for op in hearing.events["op"])


def failover(hearing: Hearing, one: Event) -> None:
    """The waits are the least that they can have been. They may have been `unsure_s` longer."""
    promise = one["promise"]
    longest = max(math.inf if wait is None else wait for wait in one["seconds"].values())
    about = f"{one['host']} failed at {hearing.at(one['t0'])}, and writes waited {longest:.2f} s"
    if longest > FAILOVER_S[promise]:
        hearing.late(promise, one["t0"], one["t"], about)
    elif longest + one["unsure_s"] > FAILOVER_S[promise]:
        hearing.undecided(promise, f"{about}, or up to {one['unsure_s']:.2f} s more")
    else:
        hearing.checked(promise, f"timed faults, of {longest:.2f} s")


def service(hearing: Hearing) -> None:
    for one in hearing.events["failover"]:
        if one["seconds"]:
            failover(hearing, one)
    for one in hearing.events["pause"]:
        if (seconds := one["t1"] - one["t0"]) > PAUSE_S or one["out"] != "ok":
            hearing.late("S5", one["t0"], one["t1"], (
                f"during {one['what']}, a write to {one['db']} at {hearing.at(one['t0'])} got"
                f" {one['reply']} after {seconds:.2f} s"))
        else:
            hearing.checked("S5", f"pauses in {one['what']}")
    for window in hearing.events["harmless"]:
        requests = [
            one
            for one in hearing.events["op"] + hearing.events["tick"] + hearing.events["published"]
            if window["t0"] <= one["t0"]
            and one["t1"] <= window["t"]
            and one["host"] not in (window["but"], LONE)
            and not (one["out"] == "lost" and outlived_its_host(hearing, one))
        ]
        if not (failed := [one for one in requests if one["out"] != "ok"]):
            hearing.checked(window["promise"], "requests", len(requests))
        else:
            hearing.late(
                window["promise"],
                failed[0]["t0"],
                failed[-1]["t1"],
                (
                    f"during {window['what']} from {hearing.at(window['t0'])}, {len(failed)} of"
                    f" {len(requests)} requests failed, the first at"
                    f" {hearing.at(failed[0]['t0'])} with {failed[0]['reply']}:"
                    f" {brief(failed[0].get('cmds'), 80)}"
                ),
            )
    for one in hearing.events["recovery"]:
        if one["seconds"] and one["seconds"] <= 20:
            hearing.checked("S9", "recoveries")
        elif (
            one["victim"]
            and "can show that it has every" in (one["why"] or "")
            and len(set(one["in_sync"]) - {one["victim"]}) < 2
        ):
            hearing.checked("S9", "cases that rightly needed an operator")
        else:
            hearing.broken(
                "S9",
                f"after {one['after']}, which ended at {hearing.at(one['t0'])}, {one['db']} "
                + (
                    f"took {one['seconds']:.1f} s"
                    if one["seconds"]
                    else f"did not serve: {one['why']}"
                ),
            )


def rest(hearing: Hearing) -> None:
    for one in hearing.events["probe"]:
        hearing.checked(one["promise"], one["case"])
        if not one["ok"]:
            hearing.broken(
                one["promise"], f"at {hearing.at(one['t'])}: {brief(one['what'], 900)}"
            )
    for one in hearing.events["exit"]:
        if not one["excused"]:
            hearing.broken(
                "S12",
                (
                    f"{one['node']} ended with {one['code']} at {hearing.at(one['t'])}:"
                    f" {one.get('last', 'after SIGTERM')}"
                ),
            )
    for one in hearing.events["command"]:
        if one["code"] not in (0, 1, None) and not (one["code"] == 2 and one["slip"]):
            hearing.broken(
                "S12",
                f"`neap {' '.join(one['words'])}` ended with {one['code']}: {one['said']}",
            )
    hearing.checked("S12", "commands", len(hearing.events["command"]))
    for fault in hearing.events["fault"]:
        hearing.checked("B1 S12", "faults")
        if "mid-job" in fault["kind"]:
            hearing.checked("B1 B2", "faults amid jobs")
    for one in hearing.events["count"]:
        if one["what"].startswith("reads at desks"):
            hearing.checked("W17", one["what"], one["n"])
        if one["what"].startswith("unsynced"):
            hearing.checked("W1", one["what"], one["n"])
    for wrong in hearing.evidence["B1"] + hearing.evidence["B3"]:
        hearing.broken("W8" * ("garbled" in wrong), wrong)
        hearing.undecided("B1 B2 W1 W8 W22 W26", "its fault may be why " + wrong)
