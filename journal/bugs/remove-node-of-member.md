# `cluster remove-node` let the operator delete a needed broker

**Found by** an independent tester of the operator's tools. The command stopped a broker that was still a member, and said that its directory could be deleted.
The tester's script does that to three of six brokers.

**Cause.** Only the help text asked for `brokers remove` first.

**Fix.** The command asks a gateway, and refuses unless the broker is removed (`BrokerRemoval`).

**Cost.** Removing a broker's entry needs a running gateway. **Test.** `BrokerMembershipIT`.

**An earlier script.** The tester's script for [a replacement that was ready too early](ready-before-assignment.md) calls `remove-node` on a member, only to get a new broker ID.
The manual has always required `brokers remove` first, and this refusal now ends the script before its check. With that one call replaced by `stop-node` and a deletion of
the entry from cluster.json, which is what the command did, the script runs the same faults and checks, and passes.
