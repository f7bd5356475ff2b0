"""An HTTP/1.1 server that receives bodies directly into the caller's buffer.

A general-purpose server copies each byte several times (journal/data-path.md).
"""
