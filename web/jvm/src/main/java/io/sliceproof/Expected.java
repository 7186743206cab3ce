package io.sliceproof;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import java.util.Objects;

/**
 * What a receipt must be for. Each method returns a copy with one more check. Null is refused,
 * since it would turn a check off.
 */
public final class Expected {
  private final JsonObject question;

  private Expected(JsonObject question) {
    this.question = question;
  }

  /** Take the commitment, in hex, from your own records, and never from a receipt or a gateway. */
  public static Expected model(String commitment) {
    return new Expected(new JsonObject()).with("model", commitment);
  }

  /** The tenant that sent the request. */
  public Expected tenant(String tenant) {
    return with("tenant", tenant);
  }

  /** The request's ID. A job's line has {@code JOB/ID}. */
  public Expected id(String id) {
    return with("id", id);
  }

  /** The input commitment, in lower-case hex. */
  public Expected inputCommitment(String commitment) {
    return with("input_commitment", commitment);
  }

  /** The contents of the request file, with its salt. */
  public Expected request(byte[] file) {
    return with("request", Base64.getEncoder().encodeToString(file));
  }

  /** The contents of an inclusion file, and the key of the log that must have signed it. */
  public Expected inclusion(byte[] file, String logKey) {
    return with("inclusion", Base64.getEncoder().encodeToString(file)).with("log_key", logKey);
  }

  /** One more witness that must have cosigned the inclusion file. */
  public Expected witness(String key) {
    JsonObject next = question.deepCopy();
    if (!next.has("witnesses")) {
      next.add("witnesses", new JsonArray());
    }
    next.getAsJsonArray("witnesses").add(Objects.requireNonNull(key, "witness"));
    return new Expected(next);
  }

  /** The time by which each witness must have cosigned. */
  public Expected loggedBefore(Instant time) {
    return with("logged_before", time.toString());
  }

  private Expected with(String name, String value) {
    JsonObject next = question.deepCopy();
    next.addProperty(name, Objects.requireNonNull(value, name));
    return new Expected(next);
  }

  byte[] toJson(boolean terse) {
    JsonObject all = question.deepCopy();
    all.addProperty("terse", terse);
    return all.toString().getBytes(StandardCharsets.UTF_8);
  }
}
