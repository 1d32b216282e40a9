# A sink stopped while only its gateway could not reach Kafka

**Found by** an independent tester of the connectors. With two gateways and one broken link, no result reached the topic until the repair. None was lost.

**Cause.** Only the job's owner ran a session, and ownership follows the cluster's membership alone.

**Fix.** If the owner fails before it has fenced other writers, its `sink_error` says so, and one standby gateway runs a session for as long as that error stands.
The owner keeps trying, and its first success fences the standby and clears the error. Sessions were already safe without ownership, and the ledger's format is unchanged.

**Rejected.** The source's rule lets every gateway join in after a silence. Sink sessions fence each other, so two of them would never finish a slow transaction.

**A second bug** showed in the rerun. A transaction that an outage ended made the timeout four times as long, and a failed connection did not reset it.
The next outage then went unreported for over 80 s. Every failure before the fence now resets the timeout.

**Evidence.** On real processes the standby wrote 22 to 23 s after the link broke. Through six phases of broken links, repairs and a kill, with a retention of 10 s, a `read_committed` consumer got 182 consecutive windows once each.

**Tests.** `KafkaSinkIT.writesThroughAnotherGatewayWhileTheOwnerCannotConnect` and `reportsASecondOutageAsSoonAsTheFirst` failed before. `ClusterStateTest` covers the choice of the standby.

**Limits,** from the code. The job stays `degraded` while the standby writes. No third gateway takes over, and none does if the owner reaches the transaction coordinator but not a partition's leader.

## The second design: one assigned writer

The standby had those limits, and once fenced a returning owner, which paused results for 35 s. Both came from two gateways that tried at the same time.

A `SinkAssignment` record in the results topic now names the one writer; without it, or if that gateway has left, the job's owner writes. A writer that cannot open the topic, or fails twice in a row,
assigns the sink to the next gateway of a cycle that alternates racks. Whoever succeeds keeps the sink, and clears the error.

| option | why not |
| --- | --- |
| The assignment in the ledger | The sink's other state is in the results topic, whose barrier a session passes anyway. |
| Passing the sink on at the first failure | An outage then leaves a raised transaction timeout on the first gateway, which hides its next outage. |
| The timeout in the assignment | A gateway without a connection would reset it in each cycle, so a slow result would never commit. |

The one retry costs time if only a partition's leader is unreachable: by the timeouts, 20 s and then 80 s. That case was not run.

**Test.** `KafkaSinkIT.writesThroughTheThirdGatewayWhileTwoCannotConnect` replaces the test with one standby, which required the error to last while another gateway wrote.
