"""Models how far the public tags of replies narrow down the source of a thread.

Usage: model_reply_linkage.py

An observer knows on which days each source has its page open, and the day of each reply. A source
writes at each visit, and the newsroom replies on that day or the next. The candidates for a thread
are the sources that visited in time for each reply that the observer can link to it.
"""

import random
import statistics

SOURCE_COUNT = 100_000
DAY_COUNT = 360
THREAD_COUNT = 200
REPLY_COUNTS = [1, 2, 4, 8]


def main() -> None:
    rng = random.Random(1)
    # From one visit a month to one every second day, uniform in the logarithm.
    probabilities = [0.5 / 15 ** rng.random() for _ in range(SOURCE_COUNT)]
    visitors = [
        {source for source, limit in enumerate(probabilities) if rng.random() < limit}
        for _ in range(DAY_COUNT + 1)
    ]
    windows = [visitors[day] | visitors[day - 1] for day in range(DAY_COUNT + 1)]
    counts: dict[int, list[tuple[int, int]]] = {count: [] for count in REPLY_COUNTS}
    for source in rng.sample(range(SOURCE_COUNT), THREAD_COUNT):
        visit_days = [day for day in range(1, DAY_COUNT) if source in visitors[day]]
        suspects = [windows[day + rng.randrange(2)] for day in visit_days[: REPLY_COUNTS[-1]]]
        for count in (count for count in REPLY_COUNTS if count <= len(suspects)):
            linked = set.intersection(*suspects[:count])
            assert source in linked
            counts[count].append((len(linked), min(map(len, suspects[:count]))))
    for count, results in counts.items():
        with_tags, without_tags = (
            statistics.median(column) for column in zip(*results, strict=True)
        )
        print(f"{count} replies: {with_tags:.0f} candidates, and {without_tags:.0f} without tags")


if __name__ == "__main__":
    main()
