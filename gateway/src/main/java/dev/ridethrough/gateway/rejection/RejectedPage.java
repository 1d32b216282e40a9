package dev.ridethrough.gateway.rejection;

import dev.ridethrough.gateway.batch.RejectedRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Kept rejections, oldest first. {@code nextOffset} is null on the last page. */
public record RejectedPage(List<RejectedRecord> records, @Nullable Long nextOffset) {}
