"""Turns a recording into holds, and blames each slow request on the hold that it met for longest.

A request waits for all three of its hosts, so with three hosts every hold concerns every write.
"""

import bisect
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Generic, Protocol, TypeVar

from .record import Event, Recording, Sample

# A hold that covers less of a request than this does not explain it.
LEAST_COVER = 0.2
SLOW_COMMIT = 2  # Times the median.
LARGE_SECTORS = 128
# The loop's own frames, which every stack has.
PLUMBING = re.compile(r"neap::(os::(Runtime|Timers|Watch)|io::Timer|RunReady|cli::|Task<|\(anon)")


@dataclass(frozen=True)
class Hold:
    start: int
    end: int
    cause: str
    places: tuple[str, ...] = ()  # For a turn: where the loop was, at each sample.


class Span(Protocol):
    @property
    def start(self) -> int: ...
    @property
    def end(self) -> int: ...


S = TypeVar("S", bound=Span)


class Timeline(Generic[S]):
    def __init__(self, spans: Iterable[S]) -> None:
        self.by_millisecond: dict[int, list[S]] = defaultdict(list)
        for span in spans:
            for ms in range(span.start // 10**6, span.end // 10**6 + 1):
                self.by_millisecond[ms].append(span)

    def overlaps(self, start: int, end: int) -> dict[S, int]:
        """How long each span overlaps that time, if at all."""
        return {span: length for ms in range(start // 10**6, end // 10**6 + 1)
                for span in self.by_millisecond.get(ms, [])
                if (length := min(end, span.end) - max(start, span.start)) > 0}


def kernel_call(stack: list[str]) -> str | None:
    if any("page_fault" in frame for frame in stack):
        return "page fault"
    return next((found[1] for frame in stack if (found := re.match(r"__\w+?_sys_(\w+)", frame))),
                None)


def place_of(stack: list[str]) -> str:
    """The outermost function that is not the loop's own, and what it had the kernel do."""
    ours = [name for frame in stack if (found := re.search(r"neap::[\w:() ]+", frame))
            and not PLUMBING.match(name := found[0])] or stack[:1] or ["?"]
    name = "::".join(re.sub(r"\(anonymous namespace\)::|neap::|\(.*", "", ours[-1]).split("::")[:3])
    call = kernel_call(stack)
    return f"{name} ({call})" if call else name


def device_work(event: Event) -> str:
    """By the letters of the kernel's block events."""
    if event.detail.startswith("D"):
        return "discards"
    if event.detail.startswith("R"):
        return "reads"
    if event.detail == "FF":
        return "cache flushes"
    if "M" in event.detail:
        return "metadata"
    return "large writes" if event.thread >= LARGE_SECTORS else "small writes"


def commit_holds(commits: list[Event], device: Timeline[Event],
                 queued: Timeline[Event]) -> Iterator[Hold]:
    usual = statistics.median([commit.end - commit.start for commit in commits] or [0])
    for commit in commits:
        if (length := commit.end - commit.start) < SLOW_COMMIT * usual:
            continue
        if 2 * time_of_thread(queued, commit) > length:
            continue
        beside: Counter[str] = Counter()
        for event, overlap in device.overlaps(commit.start, commit.end).items():
            beside[device_work(event)] += overlap
        # Commits are themselves small writes and flushes, so those are blamed last.
        blamed = next((work for work in ["discards", "large writes", "reads", "metadata"]
                       if 3 * beside[work] > length), "other commits")
        if 3 * beside.total() < length:
            blamed = "an idle device"
        yield Hold(commit.start, commit.end, f"slow commit, beside {blamed}")


def time_of_thread(waits: Timeline[Event], during: Event) -> int:
    return sum(length for wait, length in waits.overlaps(during.start, during.end).items()
               if wait.thread == during.thread)


def turn_holds(turns: list[Event], waits: Timeline[Event], samples: list[Sample]) -> Iterator[Hold]:
    samples = sorted(samples, key=lambda sample: (sample.thread, sample.time))
    keys = [(sample.thread, sample.time) for sample in samples]
    for turn in turns:
        if 2 * time_of_thread(waits, turn) < turn.end - turn.start:
            first, last = (bisect.bisect(keys, (turn.thread, at)) for at in (turn.start, turn.end))
            yield Hold(turn.start, turn.end, "long turn",
                       tuple(place_of(sample.stack) for sample in samples[first:last]))


def holds_in(recording: Recording) -> list[Hold]:
    of_kind: dict[str, list[Event]] = defaultdict(list)
    for event in recording.events:
        of_kind[event.kind].append(event)
    committers = {commit.thread for commit in of_kind["commit"]}

    def role(event: Event) -> str:
        if event.pid not in recording.hosts:
            return "client"
        return "loop" if event.thread == event.pid else \
            "commit" if event.thread in committers else "desk"

    def rival(event: Event) -> str:
        name = re.split(r"[/:]", event.detail)[0]
        return "an idle core" if name == "swapper" else name

    queued = of_kind["queued"]
    blocked = [event for event in of_kind["blocked"] if role(event) == "loop"]
    turns = [turn for turn in of_kind["turn"] if role(turn) == "loop"]
    return [
        *(Hold(one.start, one.end, f"{role(one)} queued behind {rival(one)}") for one in queued),
        *(Hold(one.start, one.end, f"loop blocked in {kernel_call(one.detail.split())}")
          for one in blocked),
        *turn_holds(turns, Timeline(queued + blocked), recording.samples),
        *commit_holds(of_kind["commit"], Timeline(of_kind["device"]), Timeline(queued))]


@dataclass
class Blame:
    """The first two are percentages of the slow requests."""
    causes: dict[str, float]
    places: dict[str, float]  # Divides those that met a long turn.
    held_ms: dict[str, float]  # The total length of each cause's holds.


def blame(holds: list[Hold], requests: list[tuple[int, int]]) -> Blame:
    """Each request is its start and its end."""
    timeline = Timeline(holds)
    found = Blame(defaultdict(float), defaultdict(float), defaultdict(float))
    for hold in holds:
        found.held_ms[hold.cause] += (hold.end - hold.start) / 1e6
    for start, end in requests:
        overlaps = timeline.overlaps(start, end)
        longest = max(overlaps, key=overlaps.__getitem__, default=None)
        if longest is None or overlaps[longest] < LEAST_COVER * (end - start):
            longest = Hold(start, end, "no long hold")
        found.causes[longest.cause] += 100 / len(requests)
        for place in longest.places:
            found.places[place] += 100 / len(requests) / len(longest.places)
    return found
