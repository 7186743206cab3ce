package io.sliceproof;

import com.google.gson.JsonObject;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import org.apache.commons.cli.CommandLine;
import org.apache.commons.cli.DefaultParser;
import org.apache.commons.cli.Options;
import org.apache.commons.cli.ParseException;

/** The command verify. It exits with 0 for a good receipt, and otherwise with 1. */
public final class Main {
  private static final String USAGE =
      """
      Usage: java -jar sliceproof.jar verify FILE --model COMMITMENT [--json]
        [--tenant NAME] [--id ID] [--request R.json] [--input-commitment HEX]
        [--inclusion FILE --log-key KEY [--witness KEY]... [--logged-before TIME]]\
      """;

  private static final List<String> SINGLE_FLAGS =
      List.of(
          "model tenant id request input-commitment inclusion log-key logged-before".split(" "));

  private final Verifier verifier = new Verifier();
  private final PrintStream out = new PrintStream(System.out, true, StandardCharsets.UTF_8);

  private Main() {}

  /** Runs one command line. */
  public static void main(String[] args) {
    System.exit(new Main().run(args));
  }

  private int run(String[] args) {
    if (List.of(args).equals(List.of("--help"))) {
      out.println(USAGE);
      return 0;
    }
    boolean json = List.of(args).contains("--json");
    try {
      JsonObject verdict = judge(parse(args));
      Result result = new Result(verdict);
      out.println(json ? result.toJson() : verdict.get("text").getAsString());
      result.warnings().forEach(warning -> System.err.println("warning: " + warning));
      return out.checkError() ? fail("the output is lost", false) : 0;
    } catch (ParseException | DateTimeParseException e) {
      return fail(e.getMessage() + "\n" + USAGE, json);
    } catch (IOException e) {
      return fail(e.getMessage(), json);
    } catch (Rejected e) {
      return fail("the receipt is rejected: " + e.getMessage(), json);
    }
  }

  private int fail(String message, boolean json) {
    if (json) {
      JsonObject object = new JsonObject();
      object.addProperty("error", message);
      out.println(object);
    }
    System.err.println("sliceproof: " + message);
    return 1;
  }

  private static CommandLine parse(String[] args) throws ParseException {
    Options options = new Options().addOption(null, "json", false, null);
    options.addOption(null, "witness", true, null);
    SINGLE_FLAGS.forEach(name -> options.addOption(null, name, true, null));
    CommandLine line =
        DefaultParser.builder()
            .setAllowPartialMatching(false)
            .setStripLeadingAndTrailingQuotes(false)
            .get()
            .parse(options, args);
    List<String> words = line.getArgList();
    if (words.size() != 2 || !words.get(0).equals("verify") || !line.hasOption("model")) {
      throw new ParseException("expected verify, one receipt and --model");
    }
    if (line.hasOption("inclusion") != line.hasOption("log-key")) {
      throw new ParseException("--inclusion and --log-key go together");
    }
    for (String name : SINGLE_FLAGS) {
      if (line.hasOption(name) && line.getOptionValues(name).length > 1) {
        throw new ParseException("--" + name + " is given twice");
      }
    }
    return line;
  }

  private JsonObject judge(CommandLine line) throws IOException, Rejected {
    Expected expected = Expected.model(line.getOptionValue("model"));
    for (var option : line.getOptions()) {
      String value = option.getValue();
      expected =
          switch (option.getLongOpt()) {
            case "tenant" -> expected.tenant(value);
            case "id" -> expected.id(value);
            case "request" -> expected.request(read(value));
            case "input-commitment" -> expected.inputCommitment(value);
            case "inclusion" -> expected.inclusion(read(value), line.getOptionValue("log-key"));
            case "witness" -> expected.witness(value);
            case "logged-before" -> expected.loggedBefore(time(value));
            default -> expected;
          };
    }
    return verifier.judge(read(line.getArgList().get(1)), expected.toJson(false));
  }

  /** Takes a time as in RFC 3339, or a day, which begins in UTC. */
  private static Instant time(String text) {
    return Instant.parse(text.contains("T") ? text : text + "T00:00:00Z");
  }

  private byte[] read(String path) throws IOException {
    try (InputStream file = new FileInputStream(path)) {
      return file.readNBytes(verifier.longest() + 1);
    }
  }
}
