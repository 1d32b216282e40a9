# A retry after an added column acknowledged records that were not stored

**Found by:** the independent tester of the clients.

**How it showed:** 50 of 100 JSON records were invalid for an undeclared key. After `job update` declared it, the retry got `accepted: 100`, and 50 were counted.

**Cause:** Equal answers relied on the update's boundary following every row that another plan might accept. One of the parser's rejections did not record its row's time.

**Fix:** The answer no longer depends on the new parse; see [the corrected Content-Type](repeat-with-corrected-content-type.md). The retry gets its first 422.

**Test:** `ProducerRequestsIT.repeatsAnswerAfterAddedColumnHasMadeRecordValid`, `FirstAnswerTest`.
