# Reverted brokers that no protocol can detect

Each proof gives two runs in which every running process has the same disk, options and messages. The promises require one behaviour in the first run, so the second gets it too.
Clocks cannot separate the runs, since any node may be down for any time.

## Two old disks

Brokers A, B and C run, and C is cut off.

1. All machines lose power. All start again. The log must resume, since this is a plain power loss.
2. A and B acknowledge a record. All machines lose power, and A and B get back their disks from before the record. All start again.

Gateways and workers store nothing, so all disks are equal in both runs, and the second resumes without the record. Acknowledging only on three brokers would stop ingest whenever one fails,
and three old disks would defeat it in the same way. A node that keeps running does detect the loss (`ClusterIdentityTest.runningClientDetectsTwoOldDisks`).

With five voters A to E, let D and E be cut off, and let B get an old, empty or corrupt disk.

1. All machines lose power. B starts on that disk, C stays down, and the others start. The log must resume: [the manual](../docs/operations.md#a-broker-with-an-empty-or-old-disk) promises that for any four voters, one of them with any disk.
2. A, B and C acknowledge a record. The same follows, and A gets back its disk from before the record. If B's disk is corrupt, the corruption has overwritten the record, and left the same bytes as in the first run.

Only C has the record, and the four running voters have equal disks in both runs. Waiting for C would be safe, but would break the promise of the first run. `FiveVoterTest` resumes with an old disk and with an empty one.

## A first broker with its old disk and options

1. A cluster of one broker reboots, with gateways that list that broker. It must resume.
2. The same cluster grows to three and stops. The first broker gets back its disk and its `--bootstrap-servers` from before the growth, and the gateways their old list. The two others stay down.

No running process has anything that was written during or after the growth. The same holds for an empty disk, with a new cluster of one as the first run.
A broker that [kept its options](bugs/first-broker-leads-alone.md#growth-needs-the-options-first) waits for the others, and so does a gateway.

## A disk that was discarded without term IDs

Commit 37541fa identifies an entry only by its term and index, and a restore uses both again. Let disk D end at term t and index i, and let the other brokers have compacted
their logs past i, with those records trimmed.

1. D is an old disk of the present history. Its broker must catch up.
2. D is of a history that a restore discarded, and the restored cluster passed index i before it was upgraded.

The other brokers have kept nothing of index i, so they can have equal disks in both runs. While they still have the entry, its content could be compared; that covers
at most the last 1,024 or so entries, which is seconds under load, and is not built. Restores under later releases are [detected](bugs/disk-from-before-restore.md).

## Two voters that move at once

Voters A, B and C stop, and the disks of A and B start at new addresses as A' and B'.

1. The disks were moved. For the log to resume, A' and B' must vote as A and B.
2. The disks were copied, as for a test cluster. A and B run again, and a partition separates them from A', B' and C.

A', B' and C have the same disks and messages in both runs. In the second, A and B are a majority too, so two leaders would acknowledge different records. Naming voters by their IDs does not change that: the address is
what keeps two processes from sharing one vote. One voter can move, because the other two commit the change.

The only voter is the same case: its disk at a new address may be a copy, and the original may still lead at the old one, with the same cluster ID.

One or two voters that wait for their learner are in the same position as [two rebooted voters of three](bugs/two-voter-limits.md): its promotion may have been committed on it and on a disk that is now old.

## A restore that misses most of a grown cluster

A cluster of one broker A is backed up, and grows to A, B and C. All nodes stop.

1. A's disk is lost, and its copy replaces it. All start. The log must resume with all records: one voter may restart on any disk.
2. The operator restores the backup, and does not delete the directories of B and C. All start.

All disks, markers and options are equal. If the second run stopped, the first would lose its availability, and its message would ask for the deletion of the only current disks.
An earlier version [did that](bugs/discarded-disk-undoes-restore.md#successive-copies-and-brokers-that-replaced-all-voters). The same holds for two copies among five later voters.

## Cases that have since been closed

Three cases held only while a convenience was kept, which has been given up: [five voters beside a bad disk](bugs/five-voters-skip-beside-bad-disk.md),
[an empty first broker](bugs/empty-broker-founds-cluster.md), and [a disk without term IDs](bugs/discarded-disk-without-term-ids.md).

## Independent check by a model

The first two hold. The second one's row in the fault model had omitted the empty disk.
The third holds only once the other brokers have compacted index i. Its row also excludes the time before that, for which a fix exists and is not built.

A later check found that the first proof covered only three voters, although its row excludes cases of five. The runs for five are now above, and the row excludes no more than they prove:
`RecoveryQuorum` waits if two disks are known to be bad while a voter is silent, and a reachable holder's log is always recovered.
