"""Whether service went on, or came back in time, and whether the drills' own probes passed."""
import math
import re

from ..record import Event
from .hearing import Hearing, brief

# "About" is taken to allow half as much again.
FAILOVER_S = {"S1": 0.75, "S2": 1.5, "S19": 4.5, "S3": 7.5}


def outlived_its_host(hearing: Hearing, request: Event) -> bool:
    """Whether its connection had lain idle since before its host was last stopped."""
    stops = [fault["t"] for fault in hearing.faults_during(0, request["t0"])
             if request["host"] in fault["nodes"] and fault["kind"] in ("SIGTERM", "kill -9")]
    return any(op["conn"] == request.get("conn") and op["db"] == request["db"]
               and op["t0"] < max(stops, default=0) for op in hearing.events["op"])


def service(hearing: Hearing) -> None:
    for one in hearing.events["failover"]:
        if (
            max(seconds or math.inf for seconds in [*one["seconds"].values(), 1e-9])
            <= FAILOVER_S[one["promise"]]
        ):
            hearing.checked(
                one["promise"], f"times, the last in {max([0, *one['seconds'].values()]):.2f} s"
            )
        elif not hearing.starved(one["t0"], one["t"]):
            hearing.broken(
                one["promise"],
                (
                    f"{one['host']} failed at {hearing.at(one['t0'])}, and writes waited"
                    f" {one['seconds']}"
                ),
            )
    for window in hearing.events["harmless"]:
        requests = [
            one
            for one in hearing.events["op"] + hearing.events["tick"] + hearing.events["published"]
            if window["t0"] <= one["t0"]
            and one["t1"] <= window["t"]
            and one["host"] != window["but"]
            and not (one["out"] == "lost" and outlived_its_host(hearing, one))
        ]
        if not (failed := [one for one in requests if one["out"] != "ok"]):
            hearing.checked(window["promise"], "requests", len(requests))
        elif not hearing.starved(window["t0"], window["t"]):
            hearing.broken(
                window["promise"],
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
        hearing.checked(one["promise"], "probes")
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
        if one["code"] not in (0, 1, None):
            hearing.broken(
                "S12",
                f"`neap {' '.join(one['words'])}` ended with {one['code']}: {one['said']}",
            )
    hearing.checked("S12", "commands", len(hearing.events["command"]))
    for fault in hearing.events["fault"]:
        hearing.checked("B1 S12", "faults")
        hearing.checked(
            "W1" * ("power" in fault["kind"])
            + " B2 B5" * bool(re.search("worker|pool", fault["kind"])),
            "faults",
        )
        hearing.checked(
            "W8" * bool(re.search("flipped|damaged", fault["kind"]))
            + " W22" * bool(re.search("disk (emptied|rolled)", fault["kind"]))
            + " S8" * ("full" in fault["kind"])
            + " W20" * ("clock" in fault["kind"])
            + " W26" * (fault["kind"] == "machine paused"),
            "faults",
        )
    for one in hearing.events["count"]:
        if one["what"].startswith("reads at desks"):
            hearing.checked("W17", one["what"], one["n"])
    for wrong in hearing.evidence.get("B3", []):
        hearing.broken("W8" * ("garbled" in wrong), wrong)
    if hearing.evidence.get("B1") or hearing.evidence.get(
        "B3"
    ):  # These rest on the same histories.
        for promise in ("B1", "B2", "W1", "W8", "W22", "W26"):
            hearing.counts.pop(promise, None)
