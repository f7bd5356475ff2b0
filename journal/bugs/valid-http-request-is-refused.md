# A gzip body with two members and a 12 KB header were refused

Status: fixed

An independent tester (a model) saw each once. The aggregator took a second gzip member for excess bytes, and answered 413. It now decodes every member. Other trailing bytes get 400.

The shipped nginx had the default limit of 8 KiB for a header line, and now has the aggregator's 16 KiB.

Test: `test_gzip_body_may_have_several_members` in `tests/unit/http_server/test_device_http.py`, and `test_proxy_accepts_a_long_header` in `tests/integration/aggregator/test_caching_proxy.py`.
