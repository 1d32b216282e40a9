# The Python package lost or misread ordinary frames

**Found by** models that tested it as a utility's analyst would.

| how it showed | cause | fix |
| --- | --- | --- |
| 148,543 of 200,000 rows of an ordered frame were late. | A text event time was sorted as text, so early requests closed later rows' windows. | `ordering.py` sorts by the parsed time. |
| A total after `close_windows` was 19,200 of 432,000, with every row exact. | It returned before the windows were computed. | It waits until `exact_until` reaches the close. |
| A pandas `Period` was stored as its ordinal. | The gateway ignored Arrow's extension name. | It refuses an integer extension type by name, for every sender. |
| An undeclared Polars list of strings raised `ArrowNotImplementedError`. | pyarrow cannot reorder nested string views. | A nested column is replaced by an empty one, which the gateway ignores or names. |
| A link of 100 kB/s never finished a request. | The timeout of 4 s covered the upload. | It doubles after each timeout, and then follows the last request's duration. |

A named `RangeIndex` was no column either, although every other named index was.

| option for text times | verdict |
| --- | --- |
| Keep the frame's order | An unsorted frame with year-first text worked before, and would lose rows. |
| Refuse text | It breaks what `pandas.read_csv` gives by default. |
| **Parse it** | Chosen. The job's definition now names its `timestamp_format`. Only a frame of several requests whose text cannot be read is refused. |

The first version parsed the whole column with one parser after the other. A model that tested it found that one bad cell then made digits sort as numbers, or refused the frame. Each distinct text is now parsed by itself.

Sending only the declared columns was the first idea for nested ones. It would drop, unnoticed, a column that an update adds while a producer runs.

**Tests.** Six in `python/tests/test_client.py`.
