package dev.ridethrough.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.MemoryPool.Reservation;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private final MemoryPool pool = new MemoryPool(1_000);

  @Test
  void refusesLargestOwnerWhileSmallOwnerGrows() {
    Reservation large = pool.createReservation("large");
    Reservation small = pool.createReservation("small");

    assertThat(large.tryResize(900)).isTrue();
    assertThat(large.tryGrow(1)).isFalse();
    assertThat(small.tryResize(90)).isTrue();
    assertThat(pool.getReservedBytesByOwner()).isEqualTo(Map.of("large", 900L, "small", 90L));
  }

  @Test
  void sharesLimitAmongReservationsOfOneOwner() {
    Reservation first = pool.createReservation("streams", 0.5);
    Reservation second = pool.createReservation("streams", 0.5);

    assertThat(first.tryResize(400)).isTrue();
    assertThat(second.getLimitBytes()).isEqualTo(100);
    first.close();
    assertThat(second.getLimitBytes()).isEqualTo(500);
    assertThat(pool.getReservedBytesByOwner()).isEmpty();
  }

  @Test
  void shrinksReservationThatExceedsCapacity() {
    Reservation reservation = pool.createReservation("job");
    reservation.forceResize(3_000);

    assertThat(reservation.tryResize(2_000)).isTrue();
    assertThat(pool.createReservation("other").tryGrow(1)).isFalse();
    assertThat(pool.getReservedBytes()).isEqualTo(2_000);
  }

  @Test
  void grantsExactlyTheLimitToConcurrentCallers() {
    Reservation reservation = pool.createReservation("requests", 1);

    long grantCount =
        IntStream.range(0, 100_000).parallel().filter(_ -> reservation.tryGrow(1)).count();

    assertThat(grantCount).isEqualTo(1_000);
  }
}
