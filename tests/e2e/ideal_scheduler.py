"""A scheduler that sees the whole fleet, to tell what a workload forces from what Neap adds.

It takes a run of `neap simulate` over at some moment, with the slices as old as Neap left them,
and meets the same events. It has one queue, and spends a fixed rate on the slices that must be done
soonest. A slice joins the queue at its deadline, or a `lead` before that if a wave put it there.
Times are in intervals, and rates in multiples of the fleet's first average load.
"""

import csv
import heapq
import math
from collections import Counter, defaultdict, namedtuple

TICKS = 5000  # In an interval. One is longer than a restart.
USUAL_LATENESS = 0.05

# Slices that are alike, with times in ticks. `away` says whether the outages reach them.
Lot = namedtuple("Lot", "rewritten interval waves away")


def ticks(intervals):
    return round(intervals * TICKS)


def least(holds, low, high):
    """The least value for which it holds, to a thousandth of the range."""
    assert holds(high)
    for _ in range(10):
        middle = (low + high) / 2
        low, high = (low, middle) if holds(middle) else (middle, high)
    return high


def read_lots(rewrites, start, waves, intervals, outage):
    """The fleet's bytes at `start`, from the file of `--events`."""
    found, hit, present = [], defaultdict(set), set()
    with open(rewrites) as file:
        rows = csv.reader(file)
        next(rows)
        for db, _, _, size, last, _, started, _, _ in rows:
            last, started = float(last), float(started)
            if last in waves:
                hit[db].add(ticks(last))
            if outage and outage.start < started * TICKS < outage.stop - 1:
                present.add(db)
            if last <= start < started:
                found.append((db, int(size), math.floor(last * TICKS)))
    lots = Counter()
    for db, size, last in found:
        interval = ticks(intervals[int(db.removeprefix("db-")) % len(intervals)])
        lots[Lot(last, interval, tuple(sorted(hit[db])), db not in present)] += size
    return lots


class Ideal:
    def __init__(self, scenario, run, rewrites, start):
        self.span = range(ticks(start), ticks(scenario["intervals"]))
        events = {ticks(each["at"]): each for each in scenario["events"] if each["at"] >= start}
        outages = [range(at, at + ticks(each.get("down") or each["for"]) + 1)
                   for at, each in events.items() if each["kind"] in ("power_loss", "pool_pause")]
        self.returned = outages[0].stop if outages else 0
        self.closed = {tick for outage in outages if "hosts" not in events[outage.start]
                       for tick in outage}
        self.factors = {at: each["factor"] for at, each in events.items()
                        if each["kind"] == "set_interval"}
        waves = {each["at"] + number * each["every"] for each in events.values()
                 if each["kind"] == "wave" for number in range(each["times"])}
        self.waves = set(map(ticks, waves))
        self.lots = read_lots(rewrites, start, waves, scenario["fleet"].get("intervals", [1]),
                              outages[0] if outages else None)
        assert sum(self.lots.values()) == run["fleet_bytes"]
        self.average = sum(size / lot.interval for lot, size in self.lots.items())

    def play(self, rate, catch_up=0.6, lead=0):
        """The waste in each interval, or None if any slice is late. What comes due in the first
        outage has `catch_up` from its end, and every other slice only the usual lateness."""
        def planned(lot, size):
            due = lot.rewritten + lot.interval
            if lot.away and due < self.returned:
                return self.returned, self.returned - 1 + ticks(catch_up), lot, size
            early = lead * lot.interval if lot.rewritten in lot.waves else 0
            return due - early, due + USUAL_LATENESS * lot.interval, lot, size

        def after_event(now, limit, lot, size):
            was_due = lot.rewritten + lot.interval <= now
            lot = lot._replace(interval=round(lot.interval * self.factors.get(now, 1)))
            if now in lot.waves:
                return planned(lot._replace(rewritten=now), size)
            return (now, limit, lot, size) if was_due else planned(lot, size)

        coming, queue = sorted(planned(*each) for each in self.lots.items()), []
        done, wasted = Counter(), Counter()
        for now in self.span:
            if now in self.waves or now in self.factors:
                coming, queue = sorted(after_event(now, *each[-3:]) for each in coming + queue), []
            while coming and coming[0][0] <= now:
                heapq.heappush(queue, heapq.heappop(coming)[1:])
            if queue and queue[0][0] < now + 1:
                return None
            room, rewritten = 0 if now in self.closed else rate * self.average, Counter()
            while queue and room > 0:
                limit, lot, size = heapq.heappop(queue)
                if size > room:
                    heapq.heappush(queue, (limit, lot, size - room))
                    size = room
                room -= size
                to_come = tuple(wave for wave in lot.waves if wave > now)
                rewritten[Lot(now, lot.interval, to_come, lot.away)] += size
                done[now // TICKS] += size
                wasted[now // TICKS] += size * max(0, 1 - (now - lot.rewritten) / lot.interval)
            for each in rewritten.items():
                heapq.heappush(coming, planned(*each))
        return [wasted[interval] / size for interval, size in done.items()]

    def least_peak(self, catch_up=0.6):
        return least(lambda rate: self.play(rate, catch_up), 1, 3)

    def shortest_catch_up(self, rate):
        return least(lambda catch_up: self.play(rate, catch_up), 0, 0.6)
