# Defective replicas in the simulation

## Problem

The simulated log was one perfect sequence, so 100,000 seeds never showed that a worker trusts what it reads.

## Model

| option | verdict |
| --- | --- |
| A random fault on each read | Rejected: reading the same replica again would succeed, so a worker that never changes replicas would pass. |
| One replica always intact | Rejected: it permits a repair that discards what earlier attempts read. |
| A permanent defect for each (replica, offset), with one intact copy of each record | Chosen. |

Loss on all replicas has directed tests, because the random seeds require every window to become exact.
Before the [manifests](manifests.md), 38 of 50 directed cases and 19 of 200 seeds failed; 7 of those seeds served a wrong result.

## Found afterwards

- A corrupt offset hides the records after it on that replica. Every repair attempt started at the pane's first offset, so
  with damage on all replicas it never reached some intact copies. The directed test passed at first, and failed once an
  unrelated change altered the random draws. A repair now continues from the first gap.
- That gap moved only after a round of four attempts, three of which stopped at an earlier defect. With dozens of defects on all replicas,
  a manifest took 80 to 100 s, and seeds 132085 and 19005935 missed the 5-minute limit. Each attempt now starts at the latest gap.
  Both seeds then pass, but with other faults, as the random draws change. Seed 91100560 still failed: after a corrupt offset, an attempt waited 1 to 4 s
  at the log's end. Three attempts of each round now end after 100 ms there.
- The oracle's first version for manifests took the last event time from sealed rows only. The end of a seed therefore
  neither closed nor checked the windows that were still open. It now uses all stored rows.
- A notice that contradicted an earlier manifest was not checked, and the ingest tests counted the union of all lists.

## Not covered

Manifests prove that a result matches the ledger. If an unmodified Kafka loses acknowledged ledger records too, nothing
lists their blocks. The simulation has no such fault.
