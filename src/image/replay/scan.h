// Digests the memory of a stopped process from inside, on short-lived threads of its own.
// That is three to four times as fast as reading the memory from outside. The threads are gone when
// a call returns. Only for use on a Tracer's thread.
#pragma once

#include "image/memory/page_digests.h"
#include "image/trace/tracee.h"

namespace ferry::image {

// The pages, cut wherever an address is a multiple of 64 KiB. Neighbouring blocks stay apart.
std::vector<Range> digest_blocks_of(const Ranges& pages);

// A scan that runs beside other work of the freeze leaves half of the host's CPUs to that.
enum class ScanCpus : bool { all, half };

using BlockDigests = std::vector<PageDigests::Digest>;
Result<BlockDigests> digest_inside(Tracee& tracee, std::span<const Range> blocks,
                                   std::uint64_t seed, ScanCpus share = ScanCpus::all);

}  // namespace ferry::image
