# KB537: when a region fails at the peak, transfers wait up to 5.9 s against 2

**Found** in the measurements of release 0.5.0. Open; this file has the client's part.

**The trace.** `peak-region-outage --validators 7 --banks 3000 --duration 25 --rate 30000` on seven cores in all, once. The full rate does not fit those cores. The maximum was 4.2 s, and the slowest transfer itself was not identified.

| Phase | Traced | Cause |
|---|---|---|
| The onset | A small bank moved after 1.4 s, and had its receipt after 2.4 s | Probes took 200 to 300 ms on the saturated cores, and the pause for slow validators delayed the probe that finds the freeze. [That was fixed](../client-overload.md#what-failed) |
| While frozen | Single requests took at most 1.7 s | |
| The return | 2.7 s at a validator that never failed | For 2 s, probes of every validator took 0.7 s while the region caught up on the same cores. The client neither moved nor resent |

On 100 machines the maximum fell from 4,995 to 3,299 ms, with the validators' changes and before the fix above. Only the largest bank, whose first two validators freeze, was over 1.1 s at the onset. Its requests were not traced, and no remedy was tried for it.

**KB538, the client's part.** After a halt, a large bank stayed at a saturated validator for twice the halt's length, and small banks' requests took its processor time. [Both are fixed](../client-overload.md).
