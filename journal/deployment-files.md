# Making the deployment files work together

Each shipped file had been tested alone. Together, nginx answered 502 to a generated deployment.

| Problem | Chosen | Rejected |
|---|---|---|
| The proxy spoke plain HTTP to a TLS listener | `proxy_url` in the inventory: plain HTTP, on loopback only | TLS to the aggregator too, which spends the CPU time that the proxy is there to save |
| Debian's nginx allows 768 connections | A main `nginx.conf` | Raising the limit in `rookfl.conf`: nginx accepts it only outside `http` |
| etcd compares a peer's source address with its certificate | Turning that comparison off; the CA is still checked | Listing outgoing addresses, which NAT and pods do not have in advance |
| etcd binds only IP addresses | Resolving the name at each start. Debian's 127.0.1.1 for a machine's own name means all interfaces. | Always binding all interfaces, which exposes the internal ports |
| Under systemd, the etcd installer wrote outside `CacheDirectory` | Its caches are beside its target | Another `XDG_CACHE_HOME`, which would hide existing installations |
| conda-forge's newest etcd is 3.4.16 | Installing it only for loopback clusters, and a warning elsewhere | Refusing 3.4, which would stop existing clusters at their upgrade |
| iOS accepts 825 days | 820 days for nodes, ten years for the CA | |

## The programs of the tests

conda-forge has no Chromium, HAProxy, iproute2 or etcd 3.5. `apt-get` needs no root if its lists and
downloads are in a private directory, and `dpkg-deb --extract` unpacks the result. Only what is not on
`PATH` is installed.

## The Helm chart

The chart renders an inventory, and `deployment generate` turns that into Secrets. Rendering node
files and certificates in templates would have been a second generator, with no rotation. One
StatefulSet per node would give each pod only its own key, but an upgrade would restart all of them at
once. So there is one per role, and [a sidecar](bugs/pods-read-other-tls-keys.md) gives each node only its own
files.
