# Populating the heap

## Problem

The test VMs return free pages to their host, so the first touch of a MiB takes 4 to 5 ms. The heap grows exactly when a block is
larger than any before it, and that block is then late. Populating a fixed 8 GiB had cut the first step of 17M/s on 12 eight-core
machines from 1,597 and 2,900 ms to 500 and 436 ms.

## Design

`start` reserves one mimalloc arena of half the memory, at most 16 GiB. A thread of low priority populates it with
`MADV_POPULATE_WRITE`, ahead of mimalloc's count of committed bytes. Nodes on loopback skip this, so local clusters stay small.

- Touching and freeing buffers does not work: mimalloc keeps size classes in separate chunks.
- mimalloc does not reveal the address of its first arena. So that arena gets the minimum size, before the first allocation.

## Measurements

Single runs, `peak`, p99 of each second in ms.

| | First seconds of 12M/s on 12 eight-core machines | Whole step |
| --- | --- | --- |
| Not populated | 397, 432, 477, 508, 410 | 455 |
| Populated | 436, 438, 426, 414, 420 | 412 |

Alone, it did not prevent the slow state: both runs collapsed at a later step.

My first version kept only 512 MiB per core ahead. On one-core machines, recent history then grew the heap by 30 to 50 MB/s for half a minute,
and the thread took 5 to 10% of a saturated core. It now populates 1.5 GiB more from the start.

## Left alone

Queues have their own limits in bytes, which are not derived from this budget. A one-core node's RSS reached 3.0 GiB in an overload.

## Defaults in 0.5.0

Unless it listens on loopback, a node touches 1.5 GiB of heap in the background, and keeps up to 512 MiB per core ahead of its use.
It populates at most half of the machine's memory, or of its control group's limit.
