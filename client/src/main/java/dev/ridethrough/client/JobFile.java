package dev.ridethrough.client;

import java.util.UUID;

/**
 * The current text of a job.
 *
 * @param id differs between jobs of the same name
 * @param version the number of updates since the submission
 * @param submittedText the text of version 0
 */
public record JobFile(UUID id, String text, int version, String submittedText) {
  public JobFile(UUID id, String text) {
    this(id, text, 0, text);
  }
}
