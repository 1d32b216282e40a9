# An update kept a plan that an earlier release had derived wrongly

**Found by** a model that tested the fixes of a job's SQL. After an upgrade, a job with a misread `HAVING` alias stayed wrong, even after an update that spelled the aggregate out.

**Cause.** An update compared the new text with the stored text, both bound by the new release. They were equal, so the stored plan stayed.

**Fix.** `UpdatePlanner` also plans the text against the running job. If that gives another plan with the same columns and windows, the query changes at the boundary. An update with the unchanged file is therefore enough.

**Test.** `UpdatePlannerTest.replacesPlanThatAnEarlierReleaseDerivedFromTheSameText`.
