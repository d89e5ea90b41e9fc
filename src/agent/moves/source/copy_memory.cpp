#include "agent/moves/source/copy_memory.h"

#include "image/gpu/use.h"

namespace ferry::agent {

void CopyMemory::measure(net::Task then) {
  spare_bytes_ ? then() : measure_again(std::move(then));
}

void CopyMemory::measure_again(net::Task then) {
  waiting_.push_back(std::move(then));
  if (waiting_.size() > 1) return;
  transfer_.node.memory.measure(
      std::mem_fn(&MemoryMeter::spare_bytes_for_leaving),
      [this, alive = lifetime_.watch()](const Result<std::uint64_t>& bytes) {
        if (alive.has_ended()) return;
        spare_bytes_ = bytes.value_or(0);
        for (const net::Task& task : std::exchange(waiting_, {})) task();
      });
}

Result<> CopyMemory::reserve_for_inspection() {
  if (transfer_.accepted.has(Loss::peak_memory)) return {};
  return reserve_if_free(move::rank_work_bytes + (reserved_bytes_ == 0 ? move::pool_bytes_min : 0));
}

Result<move::MemoryNeeds> CopyMemory::reserve_for(Rank rank, std::uint64_t memory_bytes) {
  if (transfer_.accepted.has(Loss::peak_memory)) return move::MemoryNeeds{memory_bytes};
  // A checkpoint puts the device memory into the rank's host memory.
  const auto process = transfer_.node.ranks.process(rank);
  const std::uint64_t device_bytes = process ? image::gpu::use_of(*process).bytes.load() : 0;
  FERRY_TRY(reserve_if_free(device_bytes + move::digest_bytes(memory_bytes)));
  return transfer_.node.memory.needs_of(rank, memory_bytes);
}

Result<> CopyMemory::reserve_if_free(std::uint64_t bytes) {
  if (unreserved_bytes() < bytes) {
    const std::uint64_t needed = transfer_.node.copy_memory_bytes + bytes;
    FERRY_TRY(transfer_.accepted.check(
        Loss::peak_memory,
        "too little memory at the source: the copy needs {} MiB or more, and {} MiB are free with "
        "the ranks at their peaks, so the kernel might kill one",
        (needed + mebibyte - 1) / mebibyte, *spare_bytes_ / mebibyte));
  }
  reserve(bytes);
  return {};
}

std::size_t CopyMemory::streams_that_fit() const {
  return move::streams_that_fit(unreserved_bytes() / transfer_.node.outgoing.size());
}

// What other transfers have reserved may already be in use, and then counts twice.
std::uint64_t CopyMemory::unreserved_bytes() const {
  return *spare_bytes_ - std::min(*spare_bytes_, transfer_.node.copy_memory_bytes);
}

void CopyMemory::reserve(std::uint64_t bytes) {
  reserved_bytes_ += bytes;
  transfer_.node.copy_memory_bytes += bytes;
}

}  // namespace ferry::agent
