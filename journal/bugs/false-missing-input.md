# The status reported missing input after restarts that had lost nothing

**Found by** a review of the known issues. After the workers and then all brokers had restarted, `missing_input` showed for some seconds.

**Cause.** Stores that restart together [drop their newest manifests](restored-manifests.md). A worker that then found a later manifest first reported the gap as lost panes, before the gateways had filled it.

**Fix.** It still skips such panes and retries them, but reports them only after 30 s. A missing block is reported at once, as before.

**Test.** `MissingInputReportTest`.

**Cost.** A manifest that only an open window needs, and whose second copy is lost too, is appended again 30 s later.
