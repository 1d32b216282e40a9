package dev.ridethrough.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.plan.ResultSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExamplesTest {
  private static JobPlan planExample(String name) throws IOException {
    return JobPlanner.planJob(
        Files.readString(Path.of("../examples", name + ".yaml")), new ClusterSize(3, 3));
  }

  @Test
  void plansGridwellToTwoSharedAggregations() throws IOException {
    JobPlan plan = planExample("gridwell");

    List<Measure> energySum = List.of(new Measure(Measure.Kind.SUM, 4));
    assertThat(plan.aggregations())
        .containsExactly(
            new AggregationPlan(null, List.of(1), List.of(), energySum),
            new AggregationPlan(null, List.of(2), List.of(0), energySum));
    List<Reduction> reductions =
        List.of(
            new Reduction.AllKeys(0),
            new Reduction.TopMembers(1, 0, true, 20),
            new Reduction.DistinctCount(1, true));
    for (int index = 0; index < 6; index++) {
      assertThat(plan.queries().get(index).listReductions())
          .containsExactly(reductions.get(index % 3));
    }
    assertThat(plan.derivedColumns()).isEmpty();
    assertThat(plan.paneMillis()).isEqualTo(10_000);
    assertThat(plan.layout()).isEqualTo(new PartitionLayout(48, 6, 64));
  }

  @ParameterizedTest
  @CsvSource({
    "3, 15, '', 48",
    "3, 16, '', 6",
    "40, 16, '', 80",
    "3, 16, 'partitions: 24', 24",
    "3, 16, 'log_partitions: 12', 48"
  })
  void plansFewerDefaultPartitionsAmongManyJobs(
      int workerCount, int jobCount, String setting, int expectedPartitionCount)
      throws IOException {
    String text =
        Files.readString(Path.of("../examples/gridwell.yaml"))
            .replace("  event_time: ts", "  event_time: ts\n  " + setting);

    JobPlan plan = JobPlanner.planJob(text, new ClusterSize(3, workerCount, jobCount));

    assertThat(plan.layout().partitionCount()).isEqualTo(expectedPartitionCount);
  }

  @Test
  void plansGridwellTopologyWithTheResultsOfGridwell() throws IOException {
    JobPlan plan = planExample("gridwell-topology");

    assertThat(plan.tables().getFirst().partitioned()).isTrue();
    assertThat(plan.aggregations()).hasSize(2);
    assertThat(plan.queries().stream().map(QueryPlan::resultSchema))
        .isEqualTo(
            planExample("gridwell").queries().stream().map(QueryPlan::resultSchema).toList());
  }

  @Test
  void keysGridwellRankingByDistrict() throws IOException {
    ResultSchema schema = planExample("gridwell").queries().get(1).resultSchema();

    assertThat(schema.keyColumns()).map(Column::name).containsExactly("district_id");
    assertThat(schema.rowColumns()).map(Column::name).containsExactly("meter_id", "energy_wh");
  }

  @Test
  void roundTripsPlanThroughJson() throws IOException {
    JobPlan plan = planExample("nexmark");

    assertThat(JsonCodec.decodeValue(1, JsonCodec.encodeValue(1, plan), JobPlan.class))
        .isEqualTo(plan);
  }
}
