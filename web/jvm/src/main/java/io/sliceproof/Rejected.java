package io.sliceproof;

/** The receipt does not prove what was expected. */
public final class Rejected extends Exception {
  private static final long serialVersionUID = 1;

  private final String kind;

  Rejected(String kind, String detail) {
    super(detail);
    this.kind = kind;
  }

  /**
   * One of malformed, false (the proof does not hold), other-model, other-request, not-logged,
   * not-witnessed, bad-commitment, bad-request, bad-log-key, bad-witness and bad-question.
   */
  public String kind() {
    return kind;
  }
}
