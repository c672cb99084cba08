"""Whether files were rewritten in time, on their phases, and with neither waste nor herds."""
import collections
import math
import os

from .hearing import Hearing, brief
from .outages import Outages, host_of


def rewrites(hearing: Hearing) -> None:
    names = {prefix: db for db, prefix in hearing.database_ids().items()}
    hearing.intervals |= {one["db"]: one["interval"] for one in hearing.events["witness"]}
    outages = Outages(hearing)
    for file in hearing.events["run file"]:
        db = names.get(os.path.basename(file["path"])[:16], "a copy")
        hearing.checked("B4", "run files watched")
        # A sealed file belongs to the copy that it is kept for, for as long as that runs.
        copies = [one for one in hearing.faults_during(file["first"], file["first"], "slow backup")
                  if db in one["nodes"]]
        since = copies[0]["t"] if copies and file.get("sealed") else file["first"]
        due = since + hearing.deadline_s(db)
        hearing.hold_to(outages.deadline(db, host_of(file), due, file["first"]), "B4 B5",
                        file["last"], f"{file['path']} of {db} was there from"
                        f" {hearing.at(file['first'])} to {hearing.at(file['last'])}")
    for end in hearing.events["end of the wait"]:
        hearing.checked("B5", "refusals", (end["rewrites"] or {}).get("refusals", 0))


def phases(hearing: Hearing) -> None:
    sources = {one["db"]: one["source"] for one in hearing.events["copying"]
               if not one.get("imported")}  # An RDB file has no phases.
    first: dict[tuple[str, str], float] = {}
    for claim in (claim for claim in hearing.events["claim"] if claim.get("phases")):
        hearing.checked(
            "B8", "readings of copies" if claim["db"] in sources else "readings"
        )
        if any(
            first.setdefault((sources.get(claim["db"], claim["db"]), family), phase) != phase
            for family, phase in claim["phases"].items()
        ):
            hearing.broken(
                "B8", f"{claim['db']} has the phases {claim['phases']} at {hearing.at(claim['t'])}"
            )


def schedule(hearing: Hearing) -> None:
    for watch in hearing.events["schedule"]:
        interval, times, after = (
            watch["interval"],
            collections.defaultdict(list),
            f"after {watch['after']}",
        )
        for moment, db in watch["rewrites"]:
            times[db].append(moment)
        cycles = [
            (db, end, end - begin)
            for db in watch["phases"]
            for begin, end in zip(times[db], times[db][1:] + [watch["t"]])
        ]
        for db, end, length in cycles:
            if end - length > watch["t0"] and length > 1.05 * interval + 5:
                hearing.broken(
                    "B4", f"{after}, {db} went {length:.1f} s without a rewrite"
                )
        settled = [cycle for cycle in cycles if watch["settled"] < cycle[1] < watch["t"]]
        waste = sum(max(0, 1 - length / interval) for _, _, length in settled) / max(
            1, len(settled)
        )
        hearing.checked("B7", f"idle rewrites, {after}, with {waste:.2%} wasted", len(settled))
        if waste >= 0.02:
            hearing.broken("B7", f"{after}, settled rewrites waste {waste:.2%}")
        # A rewrite may be late, so each database is judged by its best.
        off = {
            db: min(
                [
                    abs((end / interval - phase + 0.5) % 1 - 0.5)
                    for one, end, _ in settled
                    if one == db
                ]
                + [1]
            )
            for db, phase in watch["phases"].items()
        }
        hearing.checked("B8 B12 B13", f"idle databases on their phases, {after}", len(off))
        if astray := {db: round(share, 3) for db, share in off.items() if share > 0.05}:
            hearing.broken(
                "B8 B12 B13",
                (
                    f"{after}, these shares of an interval still part rewrites from their"
                    f" phases: {brief(astray)}"
                ),
            )
        returns = sorted(
            next((moment for moment in times[db] if moment > watch["t0"]), math.inf)
            - watch["t0"]
            for db in watch["phases"]
        )
        if watch["after"] == "a power loss":
            asks = list(
                {db: moment for moment, db in reversed(watch["asks"])}.values()
            )  # A capped pool would smooth the files' times.
            crowd = max(
                (
                    sum(begin <= other < begin + interval / 10 for other in asks)
                    for begin in asks
                ),
                default=0,
            ) / len(returns)
            if len(asks) < len(returns):
                hearing.broken(
                    "B10",
                    (
                        f"`neap rewrites` shows a catch-up of only {len(asks)} of"
                        f" {len(returns)} databases"
                    ),
                )
            hearing.checked(
                "B10",
                f"overdue databases, at most {crowd:.0%} of them in a tenth of an interval",
                len(returns),
            )
            # Twice the average is 20%, and so few are lumpy. This tells only a herd from none.
            if crowd > 0.45:
                hearing.broken(
                    "B10",
                    (
                        f"{crowd:.0%} of the databases asked for their rewrites within a tenth"
                        " of an interval"
                    ),
                )
            if returns[-1] > 0.6 * interval + 5:
                hearing.broken(
                    "P2",
                    f"an idle database was rewritten only {returns[-1]:.1f} s after its return",
                )


def retries(hearing: Hearing) -> None:
    """Waits of up to 2 s put about a fifth of the jobs in the fullest 0.2 s. A herd has all."""
    for watch in hearing.events["retries"]:
        times = watch["rewrites"]
        crowd = max((sum(begin <= other < begin + 0.2 for other in times) for begin in times),
                    default=0) / watch["jobs"]
        hearing.checked("B11", f"refused jobs, at most {crowd:.0%} of them done in 0.2 s",
                        len(times))
        if len(times) < watch["jobs"]:
            hearing.broken("B5", f"only {len(times)} of {watch['jobs']} refused jobs were done")
        if crowd > 0.5:
            hearing.broken("B11", f"{crowd:.0%} of the refused jobs were done within 0.2 s")
