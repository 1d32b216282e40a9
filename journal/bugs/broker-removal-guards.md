# Two checks of a broker's removal could be skipped

**Found by** the independent tester of the operator's tools.

| symptom | cause | fix |
| --- | --- | --- |
| With another cluster's gateway in `--url`, `remove-node` stopped an active broker. | An unlisted broker counted as removed. | The list must have one of this machine's bootstrap servers. |
| `cluster join` started a removed broker on its old directory. | A machine without nodes counted as new, so its directories were not checked. | They are checked then too. |

Requiring the state `removed` would not do, because the list omits a removed broker once it has stopped.

**Cost.** A machine without a gateway whose bootstrap servers were all replaced needs a current one first. **Test.** `ClusterGuardsTest`.
