package dev.ridethrough.runtime.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.runtime.security.AccessRight;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The APIs have no gateway, so an operation that passes its checks throws another exception. */
class GatewayApiTest {
  private static final Principal READER = new Principal(Set.of(AccessRight.READ));
  private static final Set<String> ADMIN_OPERATIONS =
      Set.of(
          "submitJob",
          "explainJob",
          "updateJob",
          "deleteJob",
          "resetSource",
          "setBrokerState",
          "removeLostBroker");

  @Test
  void checksTheRightOfEveryOperationBeforeItUsesTheGateway() {
    List<Object> apis =
        List.of(
            new JobApi(null, null, null),
            new StatusApi(null, null),
            new ClusterApi(null, null, null),
            createResultApi(new MemoryPool(0), 1));
    for (Object api : apis) {
      List<Method> operations =
          Stream.of(api.getClass().getDeclaredMethods())
              .filter(method -> Modifier.isPublic(method.getModifiers()))
              .filter(method -> List.of(method.getParameterTypes()).contains(Principal.class))
              .toList();
      assertThat(operations).isNotEmpty();
      for (Method operation : operations) {
        AccessRight right =
            ADMIN_OPERATIONS.contains(operation.getName())
                ? AccessRight.ADMIN
                : operation.getName().equals("readDefinition")
                    ? AccessRight.INGEST
                    : AccessRight.READ;
        assertRefusal(api, operation, Set.of(), ErrorCode.UNAUTHENTICATED);
        assertRefusal(
            api, operation, EnumSet.complementOf(EnumSet.of(right)), ErrorCode.PERMISSION_DENIED);
      }
    }
  }

  @Test
  void refusesAReadWithoutMemory() {
    ResultApi api = createResultApi(new MemoryPool(1_000), 1);

    assertThatThrownBy(() -> api.runRead(READER, "job", "query", _ -> {}))
        .extracting("code")
        .isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
  }

  @Test
  void releasesTheMemoryOfARefusedStream() {
    MemoryPool pool = new MemoryPool(1 << 20);
    ResultApi api = createResultApi(pool, 0);

    assertThatThrownBy(() -> api.runStream(READER, "job", "query", _ -> {}))
        .hasMessageContaining("limit of 0 result streams");
    assertThat(pool.getReservedBytes()).isZero();
  }

  private static ResultApi createResultApi(MemoryPool pool, int maxStreamCount) {
    return new ResultApi(null, null, pool, new ResultApi.StreamLimits(1_000, maxStreamCount));
  }

  private static void assertRefusal(
      Object api, Method operation, Set<AccessRight> rights, ErrorCode expectedCode) {
    Object[] arguments = new Object[operation.getParameterCount()];
    arguments[0] = new Principal(rights);
    assertThatThrownBy(() -> operation.invoke(api, arguments))
        .cause()
        .as(operation.getName())
        .extracting("code")
        .isEqualTo(expectedCode);
  }
}
