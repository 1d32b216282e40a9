package dev.ridethrough.gateway.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.status.JobProblem;
import dev.ridethrough.gateway.entry.TableFailure;
import dev.ridethrough.gateway.entry.TableKeyLayout;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.gateway.entry.TopicIdentity;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableStatusTest {
  private static final String ERROR = TableStatus.LOAD_HOLD_PREFIX + " in partition=0 at offset=1";

  @Test
  void namesATransactionThatHoldsALoadWithoutATableError() {
    JobProblem problem = TableStatus.findTopicProblem("meters", "topic", TableTopic.UNREAD, ERROR);

    assertThat(problem.code()).isEqualTo(JobProblem.Code.TABLE_LOADING);
    assertThat(problem.cause()).contains(ERROR);
  }

  /** The reader clears its error only after the load's last commit. */
  @Test
  void ignoresThatTransactionOnceTheLoadHasEnded() {
    var loaded =
        new TableTopic(
            1,
            TopicIdentity.MISSING,
            List.of(),
            List.of(),
            TableTopic.Stage.LOADED,
            TableKeyLayout.UNKNOWN,
            TableTopic.InvalidMessages.NONE,
            TableFailure.Summary.NONE,
            null);

    assertThat(TableStatus.findTopicProblem("meters", "topic", loaded, ERROR)).isNull();
  }
}
