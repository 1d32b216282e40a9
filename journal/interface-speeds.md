# Gaps that timing every interface showed

`benchmarks/run interfaces` puts the same readings through each way in, and reads the same results through each way
out. An interface that is far slower than its neighbour on equal data has a defect. The figures are in
[docs/interface-speeds.md](../docs/interface-speeds.md).

## The Java subscriber was quadratic in a result's size

On a busy machine, 180 results took 16.4 s through the subscriber, 3.1 s through parsed GET pages, and 1.1 s as a raw
stream. An event is one line, and the subscriber used the JDK's `fromLineSubscriber`. Its idle timeout of 6 s also
applied to a whole line, so a large enough result would never have arrived. It now takes bytes and hands them to a
`BufferedReader`.

| CPU per result, with a stub server in the process, one run | before | after |
| --- | --- | --- |
| 0.4 MB | 54 ms | 19.5 ms |
| 4 MB | 5,700 ms | 160 ms |

On the measuring machine the subscriber then took 1.7 s, against 1.3 s for GET pages.

## A small GET was slower than a large one

The latest result took 59 ms with 20 groups and 33 ms with 5,400. We first suspected the read barriers, but they do not
depend on the size. Helidon leaves Nagle's algorithm on by default, and a result is sent in several writes, so the last
one waited for a delayed acknowledgement.

| three alternating runs, 150 requests each | `978b613` | `ab604ee`, with `TCP_NODELAY` |
| --- | --- | --- |
| median | 68, 64, 60 ms | 24, 23, 23.5 ms |
| 99th percentile | 88, 88, 80 ms | 57, 47, 46 ms |

Its effect on streams and on ingest was not measured.

## Not fixed

| gap | what we know |
| --- | --- |
| The Java producer sends 440k readings/s. | 4 batches of about 10,000 readings for each 100 ms of group commit would give 400k/s. A higher default was not tried. |
| `ingest` loads 380k readings/s. | It sorts, and then builds and sends one batch at a time, with two synced progress writes for each. Not profiled. |
| The Kafka sink's backfill takes 12.8 s, against 4.7 s without the sink. | Not profiled. |
| 1,000 subscribers raise the p99 delay from 950 to 1,243 ms. | The subscribers ran on the cluster's CPUs, so the gateway's share is unknown. |
| String IDs make Arrow parsing 1.69 times as costly. | It is still 15.9M readings/s on one core. |

## A false violation

The subscriber case first reported a read that went backwards. The benchmark checked events after the run, in hash
order, as if each were a new request. Such reads now claim no real-time order; the streams that are checked as they
arrive still do.
