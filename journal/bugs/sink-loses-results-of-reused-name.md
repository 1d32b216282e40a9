# Reusing a query's name deleted results that the sink had not written

**Found by** the independent tester of the clients and connectors. During a sink outage, one update removed a query and a second added it again. None of its 20 final results
reached the topic, and the status showed no error.

**Cause.** A name belongs to one query, so its reuse discards the removed query, whatever the sink's position.

**Fix.** In a job with a sink, the reuse needs `--discard`. The planner cannot know the sink's position, so that holds even if everything is written.

**Cost.** One more option for such an update.

**Test.** `UpdatePlannerTest.reusesTheNameOfARemovedQueryWithASinkOnlyIfItIsDiscarded`. The second update of the tester's script now gets 400.
