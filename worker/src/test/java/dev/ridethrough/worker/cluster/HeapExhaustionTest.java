package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.TaskRunner;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.worker.WorkerNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** An OutOfMemoryError on a worker's event loop. */
class HeapExhaustionTest extends WorkerFixture {
  private static final String QUERY = formatQuery("", "COUNT(*) AS n", "'1' MINUTE");

  private final List<Throwable> failures = new ArrayList<>();
  private boolean failsResultBuild;
  private boolean failsTransport;

  /** Forwards to a worker's environment, and throws where a flag of the test selects it. */
  private final class FailingServices implements TaskRunner, Transport {
    private final NodeEnvironment environment;

    FailingServices(NodeEnvironment environment) {
      this.environment = environment;
    }

    @Override
    public <T> void runTask(Supplier<T> task, Consumer<T> resultHandler) {
      environment.tasks().runTask(task, resultHandler);
    }

    @Override
    public long getHeapBytes() {
      if (failsResultBuild && isCalledBy("QueryAssembler")) {
        throw new OutOfMemoryError("Java heap space");
      }
      return environment.tasks().getHeapBytes();
    }

    @Override
    public void setHandler(Channel channel, Handler handler) {
      environment.transport().setHandler(channel, handler);
    }

    @Override
    public void sendMessage(String address, Channel channel, byte[] message) {
      if (failsTransport && isCalledBy("PartialOutbox")) {
        throw new OutOfMemoryError("Java heap space");
      }
      environment.transport().sendMessage(address, channel, message);
    }
  }

  HeapExhaustionTest() {
    workers.add(
        cluster.startProcess("worker", NodeIdentity.Role.WORKER, "rack", this::createWorker));
    workers.getFirst().getAgent().setJobFailureListener(failures::add);
  }

  @Test
  void suspendsOnlyTheJobWhoseStepExhaustsTheHeap() {
    JobState large = submitJob(formatJob("large", 2, "", QUERY));
    JobState small = submitJob(formatJob("small", 2, "", QUERY));
    ingestRows(large, 100, id -> List.of(id, 1L, 0L));
    ingestRows(small, 10, id -> List.of(id, 1L, 0L));

    failsResultBuild = true;
    closeWindows(large, 60_000);
    scheduler.runFor(10_000);
    assertThat(fetchStatus(large).suspensionReason()).contains("was exhausted", "larger -Xmx");
    assertThat(fetchStatus(small).suspensionReason()).isNull();
    assertThat(failures).hasSize(3).hasOnlyElementsOfType(OutOfMemoryError.class);
    assertThat(workers.getFirst().getMemoryPool().getReservedBytesByOwner())
        .doesNotContainKey("job large");

    failsResultBuild = false;
    closeWindows(small, 60_000);
    scheduler.runFor(10_000);
    assertThat(getFirstValue(getResult(small, 0))).isEqualTo(10);
    assertThat(getFirstValue(getResult(large, 0))).isEqualTo(100);
  }

  @Test
  void haltsIfTheErrorInterruptsAServiceThatAllJobsShare() {
    JobState job = submitJob(formatJob("job", 2, "", QUERY));
    ingestRows(job, 100, id -> List.of(id, 1L, 0L));

    failsTransport = true;

    assertThatThrownBy(
            () -> {
              closeWindows(job, 60_000);
              scheduler.runFor(10_000);
            })
        .isInstanceOf(InternalError.class);
    assertThat(failures).isEmpty();
  }

  private WorkerNode createWorker(NodeEnvironment environment) {
    FailingServices services = new FailingServices(environment);
    return new WorkerNode(
        new NodeEnvironment(
            environment.identity(),
            environment.clock(),
            environment.random(),
            environment.log(),
            services,
            services,
            environment.memory()));
  }

  private static boolean isCalledBy(String className) {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith(className)));
  }
}
