package dev.ridethrough.gateway.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.Rejection.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;

class RejectionRunsTest {
  @Test
  void joinsOnlyConsecutiveRowsWithOneCause() {
    List<Rejection> rejections =
        List.of(
            new Rejection(2, Reason.LATE, "a"),
            new Rejection(3, Reason.LATE, "a"),
            new Rejection(5, Reason.LATE, "a"),
            new Rejection(6, Reason.INVALID, "a"),
            new Rejection(7, Reason.INVALID, "b"),
            new Rejection(8, Reason.INVALID, "b"));

    IngestReply reply = new IngestReply(3, rejections, false);

    assertThat(reply.rejections()).isEqualTo(rejections);
    assertThat(reply.listRuns())
        .extracting(run -> run.toRow() - run.fromRow())
        .containsExactly(2, 1, 1, 2);
  }
}
