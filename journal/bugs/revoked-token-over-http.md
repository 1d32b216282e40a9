# A revoked token kept working over HTTP, and a revocation hit the wrong token

**Found by** a model that tested access control, and by the review of [named tokens](../team-tokens.md).

| case | cause | fix |
| --- | --- | --- |
| An upload that was open at the revocation stored records that it sent 30 s later. | The token was confirmed before the body was read. | Every route confirms it after its body. The route for records moved its one barrier there, and the others pass a second. |
| A paused gateway sent further results on an open stream. | A stream checked only what its gateway had read of the control topic. | A batch with results passes a barrier first. Only named tokens pay for it, and concurrent streams share one read. |
| A delayed `DELETE` revoked the next token of that name. | The name was resolved when the request ran. | A token has an `id`, which the Java client and the CLI send as `Token-Id`. Without it, a request whose client has disconnected gets 408. So do creations of tokens and changes of brokers. |
| `token revoke` confirmed a misspelled name after a lost reply. | Any 404 after an unknown attempt counted as success. | The client finds the token's ID first. |
| The restore of a backup made revoked tokens valid again. | Revocations were only in the log. | See below. |

## The restore

| option | verdict |
| --- | --- |
| Suspend all named tokens after a restore | Restored brokers look exactly like brokers after a reboot: the same disks, and no witness. Every power cut would suspend all tokens. |
| A restore step that revokes all tokens | One more step to forget. |
| **Note each revoked hash outside the brokers' directories** | Chosen. Each gateway creates an empty file in `revoked/` of its credentials directory. After a restore it refuses those tokens at once, and appends their revocations again, for the gateways that have no note. |

A Kubernetes secret and the Compose file's volume are read-only, so there nothing recorded a revocation. `--revocations-dir` now names another directory, and both give gateways a volume for it.
A gateway that cannot write its directory creates no token. At first it still logged a revocation and answered 409, so the token vanished from the list, and a restore brought it back.
It now writes the file first, and logs nothing if that fails, so every revocation that takes effect is also outside the log. The cost: if no gateway can write, a token stays valid until one gets `--revocations-dir`, which the 409 says.
Refusing all named tokens on such a gateway was rejected, since an upgrade would then stop every producer. No kubelet or Docker has run the new volumes.

## A gateway that was down

A model that tested the operator's tools stopped one gateway during a revocation. It restarted, and after a restore it accepted the token until the other gateway ran.
A gateway noted only the hashes that vanished between two of its own polls. `TokenTable` now keeps the last 10,000 revoked hashes, in version 5 of the control snapshot, and each gateway notes all of them and retries failed writes.
Noting the valid tokens instead would also cover revocations that 00fc8218 has folded into a snapshot, but only a clock would tell those from tokens created later. The cost is 64 characters in each snapshot for each revocation.

## Suspension after a restore

After a restore, a gateway without the note still accepted the token until one that had it started. One that was down ever since cannot know.

| option | verdict |
| --- | --- |
| A gateway that cannot write refuses all named tokens | If none can write, no revocation takes effect, so that stops all producers where it protects nothing. It also misses a gateway that was down. |
| After each start, wait until all gateways have compared their notes | One dead gateway would stop all teams after a power loss, and the restored log does not know the gateways that joined later. |
| **Suspend named tokens after the restore of a marked backup** | **Chosen.** It was rejected above, but the [marker](discarded-disk-undoes-restore.md) now tells a restore from a reboot. |

A leader whose log is still that of a marked copy puts a random restore ID into its first entry, so no crash can separate it from the first new commit. A marked copy that replaces one lost disk has a shorter log, and cannot lead before it has caught up.
A token is valid only with the latest ID, which it gets at its creation or from `token confirm`. A gateway knows that ID before it reads any token. The notes still remove revoked tokens, so confirming one by mistake lasts only until a gateway with the note runs.

A model that tested this fix took a volume snapshot, which leaves the marker in the running directory, and the next start suspended all tokens. A marked disk that its witness proves current now starts no restore, and the manual deletes that marker.

**Cost.** A restore has one more step, and teams get 401 until then. A request compares two numbers more.

**Still open.** Without markers, the brokers' disks and the running gateways' directories equal those after a power loss at the time of the backup, when all tokens must work. Markers can be added to any existing backup.

**Tests.** `RestoredTokenIT`, `BackupMarkerTest`, `TokenTableTest`, `SecureClusterIT`, `RevocationSynchronizerTest`, `JobIdentityTest`.
