"""Verifies receipts with the verifier's module in Wasmtime, the engine that .NET, Rust and C can embed too.

python host.py dist/sliceproof-verify.wasm claim-17.receipt COMMITMENT
"""

import json
import sys
from pathlib import Path
from typing import Any

import wasmtime


class Verifier:
    def __init__(self, module: str) -> None:
        self.store = wasmtime.Store()
        self.store.set_wasi(wasmtime.WasiConfig())  # with no files and no network
        linker = wasmtime.Linker(self.store.engine)
        linker.define_wasi()
        instance = linker.instantiate(self.store, wasmtime.Module.from_file(self.store.engine, module))
        self.exports: dict[str, Any] = dict(instance.exports(self.store))
        self.exports["_initialize"](self.store)

    def judge(self, receipt: bytes, question: dict[str, Any]) -> Any:
        asked, memory = json.dumps(question).encode(), self.exports["memory"]
        memory.write(self.store, asked + receipt, self.exports["room"](self.store, len(asked) + len(receipt)))
        address, size = divmod(self.exports["verify"](self.store, len(asked)), 1 << 32)
        return json.loads(memory.read(self.store, address, address + size))


if __name__ == "__main__":
    verdict = Verifier(sys.argv[1]).judge(Path(sys.argv[2]).read_bytes(), {"model": sys.argv[3]})
    print(verdict.get("text") or verdict["detail"])
    sys.exit(verdict["kind"] != "verified")
