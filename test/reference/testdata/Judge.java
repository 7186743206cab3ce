import io.sliceproof.Expected;
import io.sliceproof.Rejected;
import io.sliceproof.Result;
import io.sliceproof.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A user's program. It verifies each receipt that a list names, and prints a line for each. */
final class Judge {
  private Judge() {}

  public static void main(String[] args) throws IOException {
    Verifier verifier = new Verifier();
    for (String line : Files.readAllLines(Path.of(args[0]))) {
      String[] words = line.split(" ");
      Expected expected = Expected.model(words[1]).id(words[2]);
      if (words.length > 3) {
        expected = expected.request(Files.readAllBytes(Path.of(words[3])));
      }
      byte[] receipt = Files.readAllBytes(Path.of(words[0]));
      long began = System.nanoTime();
      try {
        Result result = verifier.verify(receipt, expected);
        Object first = result.outputs().get(0).data().get(0);
        System.out.printf(
            "{\"kind\":\"verified\",\"result\":%s,\"first\":\"%s\",\"marked\":%s,\"took\":%s}%n",
            result.toJson(), first, result.marked(), System.nanoTime() - began);
      } catch (Rejected e) {
        System.out.printf("{\"kind\":\"%s\"}%n", e.kind());
      }
    }
  }
}
