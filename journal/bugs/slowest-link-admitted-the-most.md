# A link that the cover fills admitted the full listed rate

**Found by** a model that read the code. With `min_batch_size` 2,000, 200 Mbit/s derive a rate of 0, and the entry members
then applied the directory's old rate, while a slightly faster link admitted almost nothing.

**Fix.** They apply the derived rate, but at least a tenth of the cover's, which hardly changes a batch's size.

**Cost.** Such a cascade admits 58 tips/s until the authority overrides its rate.

**Test.** `slower_link_never_admits_more_even_if_the_cover_alone_exceeds_it`.
