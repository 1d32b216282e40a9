package dev.ridethrough.runtime.http.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.expression.Values;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.runtime.http.QueryParameters;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyParametersTest {
  private static final QueryPlan QUERY =
      JobPlanner.planJob(
              """
              name: job
              source: {name: t, columns: {id: BIGINT, x: DOUBLE, ts: TIMESTAMP}, partition_key: id, event_time: ts}
              queries:
                counts:
                  sql: SELECT x, COUNT(*) AS n FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_end, x
              """,
              new ClusterSize(1, 1))
          .queries()
          .getFirst();

  @ParameterizedTest
  @CsvSource({
    "5e-324, 4.9e-324, true",
    "0.10000000000000001, 0.1, true",
    "0.10000000000000002, 0.1, false",
    "1e999, 1.7976931348623157e308, false"
  })
  void matchesTheDoubleToWhichATextRounds(String text, double key, boolean isExpected) {
    var parameters = new QueryParameters(Map.of("key.x", List.of(text)));

    assertThat(
            KeyParameters.parseFilter(QUERY, parameters)
                .acceptsKey(List.of(Values.fromDouble(key))))
        .isEqualTo(isExpected);
  }
}
