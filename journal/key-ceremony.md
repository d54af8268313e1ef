# One mechanism for the ceremony and for reseeds

## Problem

The five holders of each of 21 layers need a common seed that the other two members never see. It
must be renewed daily with two members silent, be erased as epochs close, and still be recoverable
by a holder that lost its disk. The options below were compared on paper.

## Agreeing on a seed

- *All five holders contribute.* One silent member blocks 15 layers.
- *One dealer per layer, with a timeout and a successor.* It needs 21 separate decisions and a
  timeout, which the rest of the protocol avoids.
- *Chosen: every member deals for all its layers, and the batch agreement picks the dealings.* A
  report carries one certificate of about 90 bytes, and the ledger keeps one digest per dealer. Any
  f+1 dealers cover all layers, so "a reseed is decided" is a count.

Confirmations come from 2f+1 members of the group instead of f+1 holders per layer. One certificate
then covers all 15 layers of a dealer.

Dealing ahead of time would make a reseed instant, but a stolen disk would then hold the next seeds.
Members deal only when a reseed is due.

## When to fix an epoch's keys

The first plan fixed epoch e+1 at the first batch of e. In an idle cascade that batch runs only when
the epoch timer expires, so the next keys would have had to travel to the exit and back just as
sources needed them. They are now fixed when e opens. The price is that a reseed, and a new mailbox,
take effect one epoch later.

## Recovery against erasure

The first plan accepted a recovered seed or coin seed from f+1 matching holders. That can deadlock:
a certified dealing guarantees only one honest holder per contribution. Two faulty holders can help
that one through an epoch, after which it erases the contributions, and then fall silent. The other
honest holders have one source and no way to check it.

So every secret is verifiable from one source. Coin keys get a certificate, no member signs epoch
keys before it holds that, and no member erases an epoch before it holds the next one's certificate.

The driver makes a poll's secrets durable before that poll's records. Erasing in the same poll as the
checkpoint could leave, after a power cut, an unretired batch without keys. Erasure runs one poll
later.
