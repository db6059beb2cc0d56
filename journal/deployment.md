# Containers, ARM and the Python client

**Problem.** Publishers deploy on Kubernetes and on ARM servers, and call the service from Python. None of these had a recipe or a test.

## ARM

| question | options | choice |
| --- | --- | --- |
| Libraries for a cross build | Debian's multiarch packages, or the same packages extracted into a directory | The directory. Installing `-dev` packages of a second architecture can remove the host's. |
| Vector targets | Disable SVE and dispatch at run time, or compile only NEON | Only NEON. Highway 1.0.3 needs `+crypto` to inline its NEON types' constructors, and nothing else would be dispatched to. |
| Plans that members derive independently | | `-ffp-contract=off` and `-fsigned-char`, as on x86-64. A cluster of both architectures is part of the test. |

**Wrong guess.** The first build warned of an uninitialized read inside xxHash, and I silenced it as a false alarm. All searches were exact, but `component_id`
differed from that of x86-64: on ARM, xxHash 0.8.1 reads its input through a packed union, and GCC had dropped the stores to it. `XXH_FORCE_MEMORY_ACCESS=0` fixes that. The
warning is now visible, and the test compares whole analyses and a generated pack.

No ARM machine was available, so there is no figure for its speed, and qemu on x86-64 does not show ARM's weaker memory order. ThreadSanitizer covers that on x86-64.

## Kubernetes

No container engine was available. The test reads the manifests, and runs each container with bubblewrap: PID 1, another user, a read-only root, the secret as symbolic links, and its own network
namespace, whose address changes with each restart. A rolling restart during a search passed without a change to the program.

The second stage of the recipe was run once by hand, in a minimal Debian root, and solved an example as its user. Not run: an image build, the API server's validation, `fsGroup`, the seccomp profile, the cgroup limits, and a real DNS server.

A lock on a directory does not span NFS hosts, so a node also locks a file in it. That was not run on NFS.

## The client

`urllib.request` follows redirects with the token and obeys proxy variables, so the client uses `http.client`. It opens one connection per request, which lets threads share it.
A 401 counts only if most nodes agree, as in the program's own client: one node can have old tokens.
