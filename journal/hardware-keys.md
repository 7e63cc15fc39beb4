# Keys in a hardware security module

## The problem

Keys were files. A device signs about 3,000 times a second, blocks its caller, and can fail or hang, whereas the client signed inside each request's task and could not fail.

## Options

| Question | Options | Choice |
|---|---|---|
| Where is the device named? | A table in the config and flags on each command; a PKCS#11 URI; the key file | The key file. Every `key_file` and `--key-file`, the gateway's too, works unchanged. It states the public key, so reads need no device |
| Which type? | A variant of `SecretKey`; a new `SigningKey` | `SigningKey`, because validators need a seed and a `sign` that cannot fail. Methods take `ToSigningKey`, so callers with a `SecretKey` compile unchanged |
| When is it called? | In the request's task, like a local key; before the submitter | Before. Otherwise the device's delay would count as a validator's silence, and cause failovers |
| Where is the PIN? | An environment variable; a file | A file, which child processes do not inherit, and which is read again after a lost session |

Bundles grow without a controller: what arrives during one round of signatures forms the next. A bundle that is not full also waits 2 ms, since a device that keeps up would otherwise sign each transfer alone.
Each signature is verified (43 us), because one from the wrong key would leave its payments open until their deadline.

## Cost

`delmora transfer submit` of 200,000 rows, with the same key in a file and in SoftHSM 2.6.1, alternately. The command and four validators shared two cores.

| Key | Seconds | CPU seconds of the command |
|---|---|---|
| File | 2.42, 2.72, 2.65 | 1.61, 1.85, 1.63 |
| SoftHSM | 3.01, 2.65, 3.59 | 2.45, 2.07, 2.66 |

No physical device was tested. The synchronous `sign_transfers`, which Python uses, has no timeout, and signs one bundle at a time.
