"""Whether the archive's moments are true, and whether it erases in time."""
import collections
import math

from ..copies import MOMENT_SLACK_S
from .hearing import Hearing, grouped
from .purging import CLOCK_SLACK_S


def moments(hearing: Hearing) -> None:
    """Also dates the reads of each restored database, so it comes before `histories`. Where the
    printed moment can't be used, the counter in the copy dates them."""
    ticks, reads = grouped(hearing.events["tick"], "db"), grouped(hearing.events["op"], "conn")
    for copy in hearing.events["unarchived"]:
        answered = [one for one in ticks[copy["source"]] if one["out"] == "ok"]
        begin = max((one["t0"] for one in answered if one["reply"] <= copy["tick"]),
                    default=hearing.began)
        end = min((one["t1"] for one in answered if one["reply"] > copy["tick"]),
                  default=copy["t1"])
        moment = copy["moment"]
        about = f"{copy['db']} was restored to {hearing.at(moment)}"
        if copy["at"] and not copy["at"] - MOMENT_SLACK_S <= moment <= copy["at"] + 1e-3:
            hearing.broken("C11", f"{about}, though {hearing.at(copy['at'])} was asked for")
        if begin - MOMENT_SLACK_S <= moment <= end + MOMENT_SLACK_S:
            hearing.checked("C11", "moments")
            begin, end = moment - MOMENT_SLACK_S, moment + MOMENT_SLACK_S
        elif hearing.faults_during(begin, end, "wrong clock"):
            hearing.checked("C11", "moments that a wrong clock misdated")
        else:
            hearing.broken("C11", f"{about}, but its counter is from between "
                           f"{hearing.at(begin)} and {hearing.at(end)}")
        for read in reads[copy["db"]]:
            read.update(t0=begin, t1=end)
        for one in hearing.events["copying"] + hearing.events["copied"]:
            if one["db"] == copy["db"]:
                one.update(moment_from=begin, t1=end)


def caught_up(hearing: Hearing, db: str, moment: float) -> float:
    """When the database's catch-up ends that follows the last fault before this moment."""
    ends = [fault["t"] for fault in hearing.faults_during(0, moment)]
    returned = hearing.all_serving_after(max(ends)) if ends else 0
    return returned + 0.6 * float(hearing.intervals[db]) + 5


def erasure(hearing: Hearing) -> None:
    """It comes after `purging`, which allows for the slack of expiries."""
    for search in hearing.events["archive searched"]:
        hearing.checked("P18", "markers found in the archive", len(search["found"]))
        for marker in (one for one in hearing.events["marker"] if one["deleted"]):
            db = marker["db"]
            due = 1.05 * search["keep"] + max(marker["deleted"] + hearing.deadline_s(db),
                                              caught_up(hearing, db, search["t0"]))
            if due < search["t0"]:
                hearing.checked("P18", "that were due to have left it")
                if name := search["found"].get(marker["id"]):
                    hearing.broken("P18", (
                        f"{marker['what']} of {db}, removed at {hearing.at(marker['deleted'])}, is "
                        f"in {name} at {hearing.at(search['t0'])}, due by {hearing.at(due)}"))


def claims_of_the_archive(hearing: Hearing) -> None:
    """What `purges` said had left it, and what `--archive` erased. A copy has its source's markers
    too, so sources are left out. It comes after `purging`."""
    events = hearing.events
    sources = {one["source"] for one in events["copying"]}
    markers = grouped((one for one in events["marker"] if one["db"] not in sources), "db")
    claims = [("P21", one, one.get("archive_through", 0)) for one in events["claim"]]
    claims += [("P22", one, math.inf if one["dropped"] else one["through"])
               for one in events["erased"]]
    seen: set[str] = set()
    for search in events["archive read"]:
        latest: dict[tuple[str, str], float] = collections.defaultdict(float)
        for promise, claim, through in claims:
            if claim["t"] < search["t0"]:
                latest[promise, claim["db"]] = max(latest[promise, claim["db"]], through)
        seen |= search["found"].keys()
        for (promise, db), through in latest.items():
            for marker in markers[db]:
                deleted = marker["deleted"] or math.inf
                if marker["id"] not in seen or deleted + CLOCK_SLACK_S >= through:
                    continue
                hearing.checked(promise, "markers that the archive once had")
                if name := search["found"].get(marker["id"]):
                    hearing.broken(promise, (
                        f"{marker['what']} of {db}, removed at {hearing.at(marker['t'])}, is in"
                        f" {name} at {hearing.at(search['t0'])}, though the archive was said to be"
                        f" purged through {hearing.at(through)}"))
