package dev.ridethrough.broker.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.simulator.SimulatedCluster;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class RaftFailureTest {
  @Test
  void exceptionInsideAHandlerOfTheLibraryIsLatched() {
    FailureLatch failures = new FailureLatch();
    InlineExecutor executor =
        new InlineExecutor(
            new SimulatedCluster(1)
                .startProcess("broker", NodeIdentity.Role.WORKER, "rack", _ -> () -> 0)
                .getClock(),
            failures);
    List<RaftEndpoint> members = List.of(new MemberEndpoint("first"), new MemberEndpoint("second"));
    RaftNode node =
        RaftNode.newBuilder()
            .setGroupId(RaftCodec.GROUP_ID)
            .setLocalEndpoint(members.getFirst())
            .setInitialGroupMembers(members)
            .setExecutor(executor)
            .setTransport(createStub(Transport.class))
            .setStateMachine(createStub(StateMachine.class))
            .build();
    executor.setNode(node);
    node.start().join();
    failures.checkFailure();

    // The stub fails when the handler unboxes its term.
    RaftMessage request = createStub(VoteRequest.class);
    node.handle(request);

    assertThatThrownBy(failures::checkFailure).hasRootCauseInstanceOf(NullPointerException.class);
  }

  /** Every method returns null. */
  private static <T> T createStub(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> null));
  }
}
