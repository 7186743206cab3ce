package io.sliceproof;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.sliceproof.wasm.Compiled;
import java.util.Arrays;
import run.endive.runtime.ByteArrayMemory;
import run.endive.runtime.ImportValues;
import run.endive.runtime.Instance;
import run.endive.wasi.WasiOptions;
import run.endive.wasi.WasiPreview1;

/**
 * Verifies receipts, offline. This is the verifier of {@code sliceproof verify}, compiled from Go
 * to WebAssembly and then to JVM bytecode. It has no access to files or the network.
 *
 * <p>Keep one for many receipts, since it checks a seal that they share only once. Its calls take
 * turns, so give each busy thread its own.
 */
public final class Verifier {
  /** Null until the first call, and after one that the module did not return from. */
  private Instance module;

  /** Loads nothing yet. */
  public Verifier() {}

  /** Returns what a receipt proves, if that is what was expected. */
  public Result verify(byte[] receipt, Expected expected) throws Rejected {
    return new Result(judge(receipt, expected.toJson(true)));
  }

  /** Returns the verdict, if that is good. */
  synchronized JsonObject judge(byte[] receipt, byte[] question) throws Rejected {
    byte[] file = receipt.length > longest() ? Arrays.copyOf(receipt, longest() + 1) : receipt;
    Instance running = module();
    module = null;
    JsonObject verdict = JsonParser.parseString(ask(running, question, file)).getAsJsonObject();
    module = running;
    String kind = verdict.get("kind").getAsString();
    if (!kind.equals("verified")) {
      throw new Rejected(kind, verdict.get("detail").getAsString());
    }
    return verdict;
  }

  /** The size of the longest file that is not refused for its size. */
  synchronized int longest() {
    return (int) module().export("longest").apply()[0];
  }

  private static String ask(Instance module, byte[] question, byte[] receipt) {
    int address = (int) module.export("room").apply(question.length + receipt.length)[0];
    module.memory().write(address, question);
    module.memory().write(address + question.length, receipt);
    long verdict = module.export("verify").apply(question.length)[0];
    return module.memory().readString((int) (verdict >>> 32), (int) verdict);
  }

  private Instance module() {
    if (module == null) {
      WasiOptions options = WasiOptions.builder().withStderr(System.err).build();
      WasiPreview1 system = WasiPreview1.builder().withOptions(options).build();
      Instance started =
          Instance.builder(Compiled.load())
              .withMachineFactory(Compiled::create)
              .withMemoryFactory(ByteArrayMemory::new)
              .withImportValues(
                  ImportValues.builder().addFunction(system.toHostFunctions()).build())
              .withStart(false)
              .build();
      started.export("_initialize").apply();
      module = started;
    }
    return module;
  }
}
