# An old selected window left wrong values on the dashboard

**Found by** an independent tester of the dashboard. Once the selected window was over 36 windows old, the readout and the ranking kept another window's or rank's value, labelled exact.

**Cause.** The readout's entry for a window outside the chart had no end time, so every render threw, and the panels after it were never drawn again.

**Fix.** The entry has its end. Any exception in a render now hides the results and shows a banner, and a panel counts as drawn only once it is.
Every browser test fails on a script error.

**Test.** `DashboardValuesIT.showsWindowOlderThanChartAndHidesValuesAfterFailedRender`.
