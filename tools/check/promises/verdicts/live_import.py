"""Whether a live import showed only whole transactions, and ended equal to its source."""
from .hearing import Hearing


def live_import(hearing: Hearing) -> None:
    highest = 0
    for glimpse in hearing.events["glimpse"]:
        counts = glimpse["counts"]
        hearing.checked("W47", "reads while it followed")
        if len(set(counts)) > 1 or counts[0] < highest:
            hearing.broken("W47", f"at {hearing.at(glimpse['t'])}, counts that rise together were "
                           f"{counts}, after {highest}")
        highest = max(highest, *counts)
    for end in hearing.events["import compared"]:
        source, copy = end["source"], end["copy"]
        hearing.checked("W47", "keys compared at the end", len(source))
        for key in source.keys() | copy.keys():
            if source.get(key) != copy.get(key):
                hearing.broken("W47", f"{key} is {copy.get(key)}, not {source.get(key)}")
