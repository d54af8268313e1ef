# From the exit's publication to the newsroom

## Problem

A reader polled one member for its pages. One that withheld them cost 1.25 s and a round trip, and each cheater can do that to a
seventh of the newsrooms in the batch of its choice. The slowest tip counts, so that wait is in every worst case.
