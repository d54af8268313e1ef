# A cheater delays `publish` by a minute

**Found.** A model tester of the authority suspected that cheaters could delay or block its procedures. With one relay that
claimed a newer version and never served it, `publish` took 60.2 s and succeeded.

**Cause.** `publish` asks every relay that claims a newer version for it, eight at a time and for up to 60 s each. Eight
stalling relays thus cost a minute.

**Why it stays.** A version that one honest relay has must be found, or the next one forks the directory. Its claim looks like
a cheater's. A shorter timeout would miss it behind Tor, and each further download can take 16 MiB of memory.

**Other instances.** By the code, no cheater blocks a command. Each request has a timeout, each refusal needs f+1 claims or the
absence of 2f+1 answers, and the retirement of a key rests on certificates. A custodian that shares only four exit relays needs
three of them, so two cheaters there make `cascade remove` wait until the cascade's service can end.
