# Fast guesses of a token, and a credential in cleartext

**Found by.** Earlier model testers (guard-2: K116 to K118, K40).

**Guesses (K116).** The handshake's key, the dashboard's credential and a pool's invitations were each one HMAC of the token. All three now derive from its scrypt. A guess takes 49 ms and 16 MiB
here. That is also the cost, once per process with a token, and twice for a pool's launcher. The salt is fixed, since a process connects to thousands of peers.
A token among the first guesses still falls, and no check can see how a token was chosen, so `test_guessable_token_is_refused` stays an expected failure. A password-authenticated key exchange would end offline guesses,
but would be a handshake of our own. Test: `tests/protocol/test_key_derivation.py`.

**Cleartext (K117).** `--http` on an address other than loopback is refused without `--http-cert`, unless `--http-cleartext` allows it. The expected failure became a case of
`test_unusable_certificate_is_named`, for `serve` and `run`.

**A forged refusal (K118) stays open.** A server with another token cannot authenticate its refusal, so a new process sees the same bytes in both cases. To retry for ever would turn every mistyped token into a hang,
and the forger can stall the process anyway by dropping its packets. A process that has connected once, or whose launcher has, already retries.

**The rendezvous of `torch.distributed` (K40) stays open.** Its store, Gloo and NCCL have no authentication that a launcher could turn on. No fix was tried.
