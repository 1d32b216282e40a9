package dev.ridethrough.core.result.codec;

import dev.ridethrough.core.result.ResultStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields of a group that precede its rows. */
public record GroupHeader(List<@Nullable Object> key, ResultStatus status, int rowCount) {}
