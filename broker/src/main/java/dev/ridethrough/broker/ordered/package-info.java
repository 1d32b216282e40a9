/**
 * The topics that Raft orders.
 *
 * <p>Three brokers, the <em>voters</em>, order the control, ledger, results and rejected topics
 * with MicroRaft. At a fault tolerance of 2 there are five. They also keep the list of brokers and
 * topics.
 *
 * <p>A record is acknowledged once most voters have synced it. Its offset is the next of its topic,
 * and its timestamp is the median of the voters' clocks. If some clocks are unknown, no majority
 * agrees within 20 s, and neither an earlier agreed time nor the clients of another rack tell which
 * is right, appends wait and the brokers are not ready.
 *
 * <h2>Appends and reads</h2>
 *
 * <ul>
 *   <li>Append: A client sends to the leader, and after 50 ms to every voter. Any voter forwards
 *       the request, and replies when it applies it. A repetition is recognized, or dropped if it
 *       is too old for that.
 *   <li>Value over 32 KiB: The client first stores it on most voters as a file, a <em>blob</em>.
 *       Raft orders only its name, so large results delay no commit. A client's results of up to
 *       128 KiB skip that, up to 64 KB/s.
 *   <li>Read: A cursor long-polls one voter, and after 50 ms all; a worker between closes waits 1.4
 *       s. It stays with whichever answers first. At the end of a topic with few readers, a cursor
 *       that awaits a record polls all at once.
 *   <li>Retention: Raft's state holds up to 256 KiB of a topic's newest records. Older ones become
 *       blobs. A trimmed blob is deleted within about a minute.
 *   <li>Repair: A voter copies missing blobs from the other brokers, checks its own before it is
 *       ready and then at 2 MB/s, and rewrites its Raft journal from memory every 30 s.
 * </ul>
 *
 * <p>Between distant racks, an append takes one round trip with three voters, and up to two with
 * five. Storing the input takes one more, so with 70 ms between three racks, a request is
 * acknowledged after about 160 ms.
 *
 * <h2>Failover</h2>
 *
 * <p>Followers elect a new leader when its connection closes, or after 150 ms of silence. Each
 * further election within 3 s adds 100 ms to that timeout. A leader that hears no majority for 500
 * ms steps down. A leader whose disk is slow or full keeps committing on its followers. It resigns
 * if only another voter can reach a majority of working disks, or if most voters' forwarded
 * requests have not arrived for 1 s.
 *
 * <h2>Restarts and bad disks</h2>
 *
 * <p>A voter cannot always tell that its disk is an old copy. So after a start it votes only for a
 * candidate whose log has reached that of the other voters, until its own log has. Corrupt and
 * empty disks take the same path.
 *
 * <p>Of three voters it needs both others, since it may have lost an entry that only one of them
 * has. Of five it may skip one after 5 s, at the cost of an election. After each sync, a voter
 * notes its position in {@code /dev/shm}, which exempts it after a crash of only the process.
 * Reports between voters with a cut link go through a third one.
 *
 * <p>Each voter stores the terms and starts that the others have synced. If a longer log shows that
 * too many disks are old, as after a restore that has missed one, the voters wait for the operator.
 * A copy that the operator has marked as a backup is old beside any unmarked disk with a longer
 * log, and waits if it is no member there. No broker leads beside a majority of voters with another
 * history.
 *
 * <h2>Cluster identity</h2>
 *
 * <p>Every broker stores its cluster's random ID, and ignores messages with another. It serves and
 * deletes nothing until the others have confirmed its ID. A starting gateway or worker joins the
 * cluster of most of its {@code --bootstrap-servers}, or after 1 s that of the only one that
 * answers. If it lists several, it ignores a broker that has never seen another. A broker whose
 * directory was written at another address may be a copy, so it joins a cluster only through its
 * {@code --bootstrap-servers}.
 *
 * <p>A node also sends the latest commit that it has seen. If the brokers have lost that commit, as
 * after a restore, or another cluster has replaced them, the node exits with an error. Start it
 * again. Brokers ignore one that has committed other entries.
 *
 * <h2>Choice of voters</h2>
 *
 * <p>The first three {@code --bootstrap-servers} found a cluster, once all of that list have
 * answered and none belongs to one. From then on the leader keeps the votes on active brokers, each
 * in another rack if it can.
 *
 * <ul>
 *   <li>A third voter is added only once all input of the other two has a second copy, which
 *       matters when a cluster grows.
 *   <li>A draining voter's successor first copies all records, and votes before that voter leaves.
 *   <li>Of running brokers with the same ID, one is registered. The others log an error, store no
 *       input and are not ready.
 *   <li>A broker that restarts at a new address gets its vote back before it is ready.
 *   <li>A voter whose disk has failed for 2 minutes loses its vote and its partitions to a spare
 *       broker, if there is one.
 *   <li>A broker that is removed, or silent for 2 minutes, loses its vote; one of five only to a
 *       successor. A silent one is used again when it returns. Without a vote, a broker deletes its
 *       Raft log and blobs once the voters hold them all.
 * </ul>
 */
package dev.ridethrough.broker.ordered;
