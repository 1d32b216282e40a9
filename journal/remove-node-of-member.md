# `cluster remove-node` let the operator delete a needed broker

**Found by** an independent tester of the operator's tools. The command stopped a broker that was still a member, and said that its directory could be deleted.
The tester's script does that to three of six brokers.

**Cause.** Only the help text asked for `brokers remove` first.

**Fix.** The command asks a gateway, and refuses unless the broker is removed (`BrokerRemoval`).

**Cost.** Removing a broker's entry needs a running gateway. **Test.** `BrokerMembershipIT`.
