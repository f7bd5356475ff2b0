# The JavaScript client threw on a proxy's 4xx page

Status: fixed

An independent tester (a model) found it with a CDN's 403 page. The client retried only 5xx, 408 and 429 without an error body.

It now retries every such response at another entry URL, as the other clients do. JavaScript and Kotlin also limit `Retry-After` to an hour, and JavaScript does not wait for it beyond a request's deadline.

Test: the conformance scenario `proxy_refusals`.
