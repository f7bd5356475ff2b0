"""The operations of the OpenAPI description."""

import json

from rookfl.protocol.openapi import format_description

DESCRIPTION = json.loads(format_description("test"))
OPERATIONS = {
    (method.upper(), path): operation
    for path, item in DESCRIPTION["paths"].items()
    for method, operation in item.items()
}
