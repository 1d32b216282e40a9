package dev.ridethrough.broker.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.simulator.SimulatedCluster;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.message.VoteRequest;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RaftFailureTest {
  private static final List<RaftEndpoint> MEMBERS =
      List.of(new MemberEndpoint("first"), new MemberEndpoint("second"));

  private final FailureLatch failures = new FailureLatch();
  private final ElectionTimer timer =
      new ElectionTimer(new PeerTable(), new SplittableRandom(1), 0);
  private RaftNodeImpl node;

  /** The method of the model factory that returns null. */
  private String failingMethodName = "";

  @BeforeEach
  void startNode() {
    InlineExecutor executor =
        new InlineExecutor(
            new SimulatedCluster(1)
                .startProcess("broker", NodeIdentity.Role.WORKER, "rack", _ -> () -> 0)
                .getClock(),
            failures);
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(RaftCodec.GROUP_ID)
                .setLocalEndpoint(MEMBERS.getFirst())
                .setInitialGroupMembers(MEMBERS)
                .setExecutor(executor)
                .setTransport(createStub(Transport.class))
                .setStateMachine(createStub(StateMachine.class))
                .setModelFactory(
                    createProxy(
                        RaftModelFactory.class,
                        (_, method, arguments) ->
                            method.getName().equals(failingMethodName)
                                ? null
                                : method.invoke(RaftCodec.MODELS, arguments)))
                .build();
    executor.setNode(node);
    node.start().join();
    failures.checkFailure();
  }

  @Test
  void exceptionInsideAHandlerOfTheLibraryIsLatched() {
    // The stub fails when the handler unboxes its term.
    node.handle(createStub(VoteRequest.class));

    assertThatThrownBy(failures::checkFailure).hasRootCauseInstanceOf(NullPointerException.class);
  }

  @Test
  void exceptionAtTheStartOfAPreVoteIsThrown() {
    failingMethodName = "createPreVoteRequestBuilder";

    assertThatThrownBy(() -> timer.checkTimeouts(node, () -> true))
        .hasRootCauseInstanceOf(NullPointerException.class);
  }

  @Test
  void exceptionAtTheStartOfAnElectionIsThrown() {
    failingMethodName = "createVoteRequestBuilder";
    timer.checkTimeouts(node, () -> true);

    assertThatThrownBy(
            () ->
                timer.handleGrant(
                    node,
                    RaftCodec.MODELS
                        .createPreVoteResponseBuilder()
                        .setGroupId(RaftCodec.GROUP_ID)
                        .setSender(MEMBERS.getLast())
                        .setTerm(1)
                        .setGranted(true)
                        .build()))
        .hasRootCauseInstanceOf(NullPointerException.class);
  }

  /** Every method returns null. */
  private static <T> T createStub(Class<T> type) {
    return createProxy(type, (_, _, _) -> null);
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
