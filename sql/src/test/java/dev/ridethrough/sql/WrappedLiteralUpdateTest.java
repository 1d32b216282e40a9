package dev.ridethrough.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.plan.JobChange;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.sqloracle.JobFileTemplate;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WrappedLiteralUpdateTest {
  private static final String QUERY =
      "SELECT COUNT(*) AS n FROM $WINDOW WHERE tag = '%s' GROUP BY window_start, window_end";

  @Test
  void replacesQueryWhoseStoredPlanHasAnUnfoldedLiteral() {
    String storedFile = JobFileTemplate.formatJobFile(QUERY.formatted("North\nYard"));
    String correctedFile = JobFileTemplate.formatJobFile(QUERY.formatted("North Yard"));
    // Commit 37541fa kept the literal's line break, as the literal block style does.
    JobPlan storedPlan = JobFiles.planFile(storedFile.replace("sql: >", "sql: |"));

    assertThatCode(
            () ->
                assertThat(
                        UpdatePlanner.planUpdate(
                                storedFile, storedPlan, correctedFile, Set.of("q0"))
                            .changes())
                    .map(JobChange::kind)
                    .containsExactly(JobChange.Kind.QUERY_DISCARDED, JobChange.Kind.QUERY_ADDED))
        .doesNotThrowAnyException();
  }

  @Test
  void refusesUnchangedFileWhoseStoredPlanHasAnUnfoldedLiteral() {
    String file = JobFileTemplate.formatJobFile(QUERY.formatted("North\nYard"));
    JobPlan storedPlan = JobFiles.planFile(file.replace("sql: >", "sql: |"));

    assertThatThrownBy(() -> UpdatePlanner.planUpdate(file, storedPlan, file, Set.of()))
        .hasMessageContainingAll("line break", "--discard q0");
  }

  @Test
  void keepsQueryWhoseFileAsksForTheLineBreak() {
    String file =
        JobFileTemplate.formatJobFile(QUERY.formatted("North\nYard")).replace("sql: >", "sql: |");

    assertThat(UpdatePlanner.planUpdate(file, JobFiles.planFile(file), file, Set.of()).changes())
        .isEmpty();
  }
}
