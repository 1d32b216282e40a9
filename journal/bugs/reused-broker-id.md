# A broker with a removed broker's ID was ready and never used

**Found by** the independent tester of the operator's tools. `cluster start --brokers 4` after a removal gave a broker in the state `removed`.

**Cause.** The state belonged to the ID for good, and IDs follow from an index or an address.

**Fix.** A process that started without a journal reports that until a leader has accepted it. The leader activates it if its ID is removed, and only
then is it ready. A removed broker that restarts on its disk stays removed.

**Test.** `VoterChangeTest.removedBrokerBecomesActiveOnlyOnANewDisk`.

The same tester then kept the removed broker's directory, and the added broker stayed removed again. `cluster start` and `cluster join` now refuse to add a broker on such a directory
(`ClusterLayoutTest.refusesANewBrokerOnTheDirectoryOfARemovedOne`).
