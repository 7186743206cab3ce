package io.sliceproof;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** What a receipt proves. */
public final class Result {
  /**
   * A tensor of the Open Inference Protocol. Its data is flat, and has a Float for FP32, a Double
   * for FP64, a Long for any integer, a Boolean for BOOL and a String for BYTES. A result that is
   * not a number is NaN.
   */
  public record Tensor(String name, List<Integer> shape, String datatype, List<Object> data) {}

  /** A group of columns, and how far it has raised the raw score. The publisher chose the name. */
  public record Reason(String name, float share) {}

  private final JsonObject verdict;
  private final JsonObject result;

  Result(JsonObject verdict) {
    this.verdict = verdict;
    this.result = verdict.getAsJsonObject("result");
  }

  /** The model commitment. */
  public String model() {
    return result.get("model_commitment").getAsString();
  }

  /** The tenant that sent the request. */
  public String tenant() {
    return result.get("tenant").getAsString();
  }

  /** The request's ID. */
  public String id() {
    return result.get("id").getAsString();
  }

  /** The input commitment. */
  public String inputCommitment() {
    return result.get("input_commitment").getAsString();
  }

  /** The model's outputs, in its order. */
  public List<Tensor> outputs() {
    return each(result.getAsJsonArray("outputs"), output -> tensor(output.getAsJsonObject()));
  }

  /** Up to three reasons that raise the score most, the greatest first. */
  public List<Reason> topReasons() {
    return each(result.getAsJsonArray("top_reasons"), reason -> reason(reason.getAsJsonObject()));
  }

  private static Reason reason(JsonObject reason) {
    return new Reason(reason.get("name").getAsString(), reason.get("share").getAsFloat());
  }

  /** Whether a value was outside what the model was made for. {@link #warnings} says which. */
  public boolean marked() {
    return result.has("saturated");
  }

  /** When all the expected witnesses had seen the receipt in the log, if any were expected. */
  public Optional<Instant> witnessedAt() {
    return Optional.ofNullable(verdict.get("witnessed_at"))
        .map(time -> Instant.parse(time.getAsString()));
  }

  /** Why the result may be worth less than it seems. */
  public List<String> warnings() {
    return each(verdict.getAsJsonArray("warnings"), JsonElement::getAsString);
  }

  /** What {@code sliceproof verify --json} prints. */
  public String toJson() {
    JsonObject all = result.deepCopy();
    for (String name : List.of("logged", "witnessed_at")) {
      if (verdict.has(name)) {
        all.add(name, verdict.get(name));
      }
    }
    return all.toString();
  }

  @Override
  public String toString() {
    return toJson();
  }

  private static Tensor tensor(JsonObject tensor) {
    String datatype = tensor.get("datatype").getAsString();
    return new Tensor(
        tensor.get("name").getAsString(),
        each(tensor.getAsJsonArray("shape"), JsonElement::getAsInt),
        datatype,
        each(tensor.getAsJsonArray("data"), value -> value(datatype, value)));
  }

  private static Object value(String datatype, JsonElement element) {
    JsonElement value = element.isJsonNull() ? new JsonPrimitive(Double.NaN) : element;
    return switch (datatype) {
      case "FP32" -> value.getAsFloat();
      case "FP64" -> value.getAsDouble();
      case "BOOL" -> value.getAsBoolean();
      case "BYTES" -> value.getAsString();
      default -> element.isJsonNull() ? (Object) Double.NaN : (Object) value.getAsLong();
    };
  }

  private static <T> List<T> each(JsonArray array, Function<JsonElement, T> convert) {
    return array == null ? List.of() : array.asList().stream().map(convert).toList();
  }
}
