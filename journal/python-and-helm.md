# The Python package and the Helm chart

## Python

| question | chosen | rejected, and why |
| --- | --- | --- |
| Format | Arrow, which `pyarrow.table` builds from any frame. | CSV depends on the job's separators, and pandas writes integers with gaps as `1.0`. Its JSON rounds doubles to 15 digits. |
| Order | A frame is sorted by event time, and has one request in flight. | The frame's order: its first batch could close the windows of its second. `Producer-Watermark`: it would also promise something about later frames. |
| Rejected rows | An exception after the whole frame. | A return value, which a script can ignore. |
| Producer ID | Always unique. | The user's: a second run would restart at sequence 0, and an equal batch would count as a retry. |

Dictionaries and string views are expanded, because each slice of them would repeat all values. There is no hedging, so a paused gateway costs the 4 s of `request_timeout_seconds`.
The tests lose every third response behind a proxy, and compare sums of doubles with `math.fsum`.

## Helm

A pod cannot read its node's zone label on the Kubernetes versions that the chart allows. So each zone has its own StatefulSets, with a node selector and `--rack`.
Those would all roll at once, so they update only on deletion.

| check, outside the tests | result |
| --- | --- |
| `helm lint --strict` and `helm template`, Helm 4.2 | passed |
| `helm install` into the API server and controller manager of Kubernetes 1.34, under the `restricted` pod security level | 12 pods and 3 claims were created. They stayed pending, since there was no node. |
| Nine of those pods' arguments as local processes, each on its own loopback address under its service name | All became ready under TLS, and ran `examples/utility.yaml`. |
| The image, a kubelet, volumes, probes, real DNS, a pod's new address, a zone's loss | **Not run.** |
