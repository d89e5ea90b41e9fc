// What source and destination say on the first stream during a replay, after any pre-copy:
//
//   ReplayRequest -> a refusal, or an empty string
//   Snapshot, each part's sparse blocks and pages on all streams, the pages given up -> TwinStatus
//   LogChunk and its blocks -> TwinStatus, many times
//   DigestRequest -> Prediction, in the freeze; the image follows
#pragma once

#include "base/replay_control.h"
#include "image/image.h"
#include "image/replay/scan.h"
#include "image/sections.h"

namespace ferry::image {

using replay::twin_log_bytes;

struct ReplayRequest {
  Ranges exactly_tracked;  // at the source; the destination tracks the twin's writes to them
};

struct Snapshot {
  Image image;
  std::vector<File> files;
  Address control = 0;         // of the library's replay::Control
  bool has_two_parts = false;  // the first has the pages that the source's buffer cannot hold
};

struct LogChunk {
  std::uint64_t bytes = 0;
  bool is_last = false;
  bool gives_up = false;  // the twin must stop now
};

struct TwinStatus {
  std::uint64_t consumed_bytes = 0;  // of the log
  bool has_ended = false;
  std::string failure;  // empty if it runs, or has played the whole log
  bool tracks_writes = false;
};

// The destination ends the twin, and digests the blocks of these pages.
struct DigestRequest {
  Ranges pages;
  std::uint64_t seed = 0;
  Ranges unchanged;  // further pages, which the rank has not written since the pre-copy
};

struct Prediction {
  Layout layout;    // the plain memory that the twin has left, which takes the early layout's place
  Ranges resident;  // the pages in it that may hold anything but zeros
  BlockDigests digests;  // of the requested pages within that layout; empty if the scan failed
  Ranges unchanged;      // those of the request that the twin has not written either
};

// The sections that the memory part sends ahead. A pre-copy begins with an early layout and its
// sparse blocks. Each of its rounds has pages on all streams, and is acknowledged.
struct PrecopyRound {
  bool is_chase = false;  // the ranks of earlier waves may run at the destination
};
using MemoryStage =
    std::variant<Layout, PrecopyRound, ReplayRequest, Snapshot, LogChunk, DigestRequest>;

constexpr std::string_view memory_part_name = "memory";

inline Result<> send_memory_stage(Stream& stream, const MemoryStage& stage) {
  return send_section(stream, memory_part_name, stage);
}

}  // namespace ferry::image
