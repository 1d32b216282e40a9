package dev.ridethrough.broker.ordered;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicated outcomes of the requests that clients may still repeat. */
final class SessionTable {
  record Answer(long sequence, Outcome outcome) {}

  record SessionSnapshot(
      long clientId, long epoch, long firstPendingSequence, List<Answer> answers) {}

  private static final Outcome ABANDONED =
      Outcome.fromError("the client has abandoned the request");

  private static final class Session {
    final NavigableMap<Long, Outcome> outcomes = new TreeMap<>();
    long epoch;
    long firstPendingSequence;
  }

  private final Map<Long, Session> sessions = new LinkedHashMap<>();

  /** Returns null if the request has yet to be applied. */
  @Nullable Outcome findOutcome(Request.Id id) {
    Session session = sessions.get(id.clientId());
    if (session == null) {
      return null;
    }
    return id.sequence() < session.firstPendingSequence
        ? ABANDONED
        : session.outcomes.get(id.sequence());
  }

  void recordOutcome(Request request, Outcome outcome, long epoch) {
    if (request.id().clientId() != Request.LEADER_CLIENT_ID) {
      Session session = sessions.computeIfAbsent(request.id().clientId(), _ -> new Session());
      session.epoch = epoch;
      session.firstPendingSequence =
          Math.max(session.firstPendingSequence, request.firstPendingSequence());
      session.outcomes.headMap(session.firstPendingSequence).clear();
      session.outcomes.put(request.id().sequence(), outcome);
    }
  }

  void removeSessionsBefore(long epoch) {
    sessions.values().removeIf(session -> session.epoch < epoch);
  }

  List<SessionSnapshot> createSnapshot() {
    List<SessionSnapshot> snapshots = new ArrayList<>();
    sessions.forEach(
        (clientId, session) -> {
          List<Answer> answers = new ArrayList<>();
          session.outcomes.forEach(
              (sequence, outcome) -> answers.add(new Answer(sequence, outcome)));
          snapshots.add(
              new SessionSnapshot(clientId, session.epoch, session.firstPendingSequence, answers));
        });
    return snapshots;
  }

  void restoreSnapshot(List<SessionSnapshot> snapshots) {
    sessions.clear();
    for (SessionSnapshot snapshot : snapshots) {
      Session session = new Session();
      session.epoch = snapshot.epoch();
      session.firstPendingSequence = snapshot.firstPendingSequence();
      snapshot
          .answers()
          .forEach(answer -> session.outcomes.put(answer.sequence(), answer.outcome()));
      sessions.put(snapshot.clientId(), session);
    }
  }
}
