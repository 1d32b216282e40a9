# The dashboard misordered and cut off values, and had misleading texts

**Found by** an independent tester of the dashboard.

| Seen | Cause | Fix |
| --- | --- | --- |
| 9007199254740995 came before 9007199254740996. | They were compared as doubles. | Equal doubles are compared as decimals. |
| A long number looked like "99". | The fixed status column covered the rest. | An ellipsis marks rows that continue. |
| NULL and "NULL", or one and two spaces, looked alike. | Text was printed bare. | Such text is quoted, also in the command line's table. |
| "Result delay" jumped when a result turned exact. | It used the newest version. | It keeps the first usable version that the page has seen, and names its status. |
| "No window has closed" after all results had expired; "Log unavailable" during a gateway's restart. | One text for two states. | Separate texts. |
| An idle backfill kept its input rate. | Workers measure it as panes close. | The page shows none after 10 s without a close. |
| A reload lost the filter and the order. | They were not in the URL. | They are. |

**Test.** `DashboardValuesIT`.
