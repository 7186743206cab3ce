"""Does in Wasmtime what Judge.java does on the JVM."""

import base64
import json
import sys
from pathlib import Path

from host import Verifier

verifier = Verifier(sys.argv[1])
for line in Path(sys.argv[2]).read_text().splitlines():
    receipt, model, request_id, *request = line.split()
    question = {"model": model, "id": request_id}
    if request:
        question["request"] = base64.b64encode(Path(request[0]).read_bytes()).decode()
    print(json.dumps(verifier.judge(Path(receipt).read_bytes(), question)))
