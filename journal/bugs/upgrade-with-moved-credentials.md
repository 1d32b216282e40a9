# The upgrade from 0.1.0 needed the credentials at their former path

**Found by** an independent tester of the operator's procedures.

**Symptom.** `cluster start --credentials NEW` failed because the stored directory was missing.

**Cause.** The probe for running brokers of 0.1.0 loaded the stored credentials before the options were applied.

**Fix.** If that directory is missing, the probe uses the given credentials. It still precedes the first write of cluster.json.

**Test.** `ClusterDirectoryFormatTest.upgradesVersion1WithMovedCredentials`.
