# The dashboard dropped rows, and its editor deleted tables

**Found by** a model that used the dashboard in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| A group of a union or join showed one row, marked exact. | The table and the chart read the first row. | The table has a line for each row, and the chart follows the selected one. |
| An update reached a later job of the same name, and deleted its table. | No `Job-Id`, and both jobs had version 0. | The editor sends `Job-Id`, and `Submission-Id` for a new job. |
| An abandoned draft returned unmarked, and deleted a table. | The draft replaced the running text. | The editor opens the running text, offers the draft, and asks before it removes a table. `/v1/plans` lists the tables for that. |
| After a 409, the typed text could not be sent. | The editor kept the old version. | It shows the running definition, and takes its version. |
| The editor failed after the page had moved to another gateway. | It called the page's origin, without a timeout. | It calls the gateway in use. Gateways already trusted each other's origins, and now allow `POST` and `PUT` from them. |
| The admin token stayed in its field. | | Closing the editor clears it, and the page has a sign-out button. |
| "Save the selected group" also saved other groups. | The key filter cannot tell NULL from empty text, and omits a long key. | The page drops the other records. |
| Healthy workers had a lag of "10 s". | The page subtracted pane boundaries. | `/partitions` has the lag that the gateway measures for the job. |

Smaller faults, fixed without a test of their own: a switch of tabs keeps the window, the rejected list can go to its newest page, the banner after a revocation names the token,
large axis labels are scientific, and the count of older results includes one that only the stream has seen. A window of another day shows its date.

**Tests.** `DashboardEditorIT`, and three in `DashboardValuesIT`.
