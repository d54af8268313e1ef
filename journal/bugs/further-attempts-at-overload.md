# Further attempts at three open bugs of overload

A model developer ran each once in the simulator. None is in the product, and the README lists each bug with its test.

| Bug | Attempt | Result |
|---|---|---|
| Links slower than stated: 32.9 s | The admission window is always in force. | 15.6 s, but it refuses 49% of a rising load below the rate. |
| | A batch counts as late from 16 s instead of 24. | 29.98 s. That has no margin, and healthy batches on slow links exceed 16 s. |
| Processors that slow down: 33.0 s | A lowest limit of 200 or 40 tips/s | 33.1 s. The first tip is already late. |
| A moving flood refuses 4.5% | One stopped lane ends the epoch. | No change |
