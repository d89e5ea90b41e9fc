#include "rank/lent_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>

#include "base/mapping_hint.h"
#include "base/own_descriptor.h"
#include "base/transient.h"
#include "image/lent_memfd.h"
#include "rank/replay/log.h"

namespace ferry::rank {
namespace {

constexpr std::size_t page_bytes = 4 * kibibyte;

// This much of the file stays mapped and keeps its pages. Some programs make and free small windows
// all the time, and to give back a page interrupts every borrower.
constexpr std::size_t kept_bytes = 16 * mebibyte;

std::size_t whole_pages(std::size_t bytes) {
  return (bytes + page_bytes - 1) / page_bytes * page_bytes;
}

// The preloaded mmap() and open() would note the memfd as a file that the program writes.
void* map_shared(void* hint, std::size_t bytes, int file, std::uint64_t offset) {
  return reinterpret_cast<void*>(
      syscall(SYS_mmap, hint, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, offset));
}

Fd reopen_for_borrowers(const Fd& file) {
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  return Fd(static_cast<int>(syscall(SYS_openat, AT_FDCWD, path.c_str(),
                                     O_RDWR | O_CLOEXEC | image::borrowed_memory_flag)));
}

// A larger file would raise SIGXFSZ.
bool is_within_file_limit(std::uint64_t bytes) {
  rlimit limit{};
  return getrlimit(RLIMIT_FSIZE, &limit) == 0 && bytes <= limit.rlim_cur;
}

}  // namespace

SharedMapping::SharedMapping(int file, std::size_t bytes) {
  void* const start = map_shared(next_mapping_hint(bytes), bytes, file, 0);
  if (start == MAP_FAILED) return;
  for (const int advice : {MADV_DONTFORK, MADV_DONTDUMP}) madvise(start, bytes, advice);
  start_ = static_cast<std::byte*>(start);
  bytes_ = bytes;
}

SharedMapping::~SharedMapping() {
  if (start_ != nullptr) munmap(start_, bytes_);
}

bool SharedMapping::grow_to(std::size_t bytes) {
  void* const start = mremap(start_, bytes_, whole_pages(bytes), MREMAP_MAYMOVE);
  if (start == MAP_FAILED) return false;
  start_ = static_cast<std::byte*>(start);
  bytes_ = whole_pages(bytes);
  return true;
}

// Never destroyed, like the engine.
LentMemory& LentMemory::instance() {
  static auto& memory = *new LentMemory;
  return memory;
}

LentMemory::Block LentMemory::allocate(std::size_t bytes) {
  // This shortens the freeze of a rank with large windows: 0.08 s for 1.5 s, with an idle one of
  // 1 GB. Off, since every call is then a message: NWChem took 1.44 of its native time, and takes
  // 0.96 to 0.98. Set it if windows are large and seldom used. See journal/one-sided.md.
  if (std::getenv("FERRY_PRIVATE_WINDOWS") != nullptr) return {};
  bytes = whole_pages(bytes);
  const Lock lock(mutex_);
  if (!file_) file_ = above_standard(Fd(memfd_create(image::lent_memfd_name, MFD_CLOEXEC)));
  const std::uint64_t offset = find_room(bytes);
  const bool is_kept = offset + bytes <= kept_bytes;
  if (is_kept && kept_ == nullptr) kept_ = map_part(0, kept_bytes);
  std::byte* const mapping = is_kept ? kept_ : map_part(offset, bytes);
  if (mapping == nullptr) return {};
  void* const start = is_kept ? mapping + offset : mapping;
  blocks_[offset] = bytes;
  ++replay_control.lent_windows;
  has_file_ = true;
  return {{start, [this, offset](void* memory) { release(memory, offset); }}, offset};
}

std::byte* LentMemory::map_part(std::uint64_t offset, std::size_t bytes) {
  void* const start = map_shared(nullptr, bytes, file_.get(), offset);
  if (start == MAP_FAILED) return nullptr;
  if (grow_file_to(offset + bytes)) return static_cast<std::byte*>(start);
  munmap(start, bytes);
  return nullptr;
}

std::uint64_t LentMemory::find_room(std::size_t bytes) const {
  std::uint64_t free_from = 0;
  for (const auto& [offset, used_bytes] : blocks_) {
    if (offset - free_from >= bytes) break;
    free_from = offset + used_bytes;
  }
  return free_from;
}

bool LentMemory::grow_file_to(std::uint64_t bytes) {
  if (bytes <= file_bytes_) return true;
  if (!is_within_file_limit(bytes) || ftruncate(file_.get(), static_cast<off_t>(bytes)) != 0)
    return false;
  file_bytes_ = bytes;
  return true;
}

void LentMemory::release(void* start, std::uint64_t offset) {
  const Lock lock(mutex_);
  const std::size_t bytes = blocks_.extract(offset).mapped();
  --replay_control.lent_windows;
  if (offset + bytes <= kept_bytes) {
    std::memset(start, 0, bytes);  // as new pages are
    return;
  }
  munmap(start, bytes);
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
            static_cast<off_t>(bytes));
}

const LentMemory::Loan* LentMemory::open_gate() {
  if (loan_) {
    // The move was called off while visitors were left.
    if (!gate().is_closed) return &*loan_;
    if (!try_close_gate()) return nullptr;
  }
  if (!has_file_ || !is_within_file_limit(sizeof(Gate))) return nullptr;
  Loan loan{++gates_made_, above_standard(Fd(memfd_create(transient_memfd_name, MFD_CLOEXEC))),
            above_standard(reopen_for_borrowers(file_))};
  if (!loan.memory || ftruncate(loan.gate.get(), sizeof(Gate)) != 0) return nullptr;
  if (gate_mapping_.emplace(loan.gate.get(), sizeof(Gate)).start() == nullptr) return nullptr;
  gate_number_ = loan.gate.get();
  loan_number_ = loan.memory.get();
  return &loan_.emplace(std::move(loan));
}

// A visitor shows itself before it looks at the gate, and this looks for visitors after it has
// closed the gate. So one of the two sees the other.
bool LentMemory::try_close_gate() {
  if (!loan_) return true;
  gate().is_closed = true;
  if (std::ranges::any_of(gate().entrances,
                          [](const auto& each) { return each.has_visitor.load(); }))
    return false;
  gate_mapping_.reset();
  gate_number_ = loan_number_ = -1;
  loan_.reset();
  return true;
}

std::unique_ptr<BorrowedMemory::Loan> BorrowedMemory::map(std::span<const Fd> descriptors) {
  std::unique_ptr<Loan> loan(
      new Loan{{descriptors[0].get(), sizeof(Gate)}, {descriptors[1].get(), page_bytes}});
  if (loan->gate_mapping.start() == nullptr || loan->memory.start() == nullptr) return nullptr;
  return loan;
}

void BorrowedMemory::try_accept(Rank lender, std::unique_ptr<Loan>& mapped, std::uint32_t ranks) {
  const Lock lock(mutex, std::try_to_lock);
  if (!lock) return;
  std::unique_ptr<Loan> loan = std::move(mapped);
  auto& entrances = loan->gate().entrances;
  auto* const free =
      std::ranges::find_if(entrances, [](auto& each) { return !each.is_taken.exchange(true); });
  if (free == entrances.end()) return;
  loan->entrance = free;
  if (loans == nullptr) {
    loans = new std::vector<std::unique_ptr<Loan>>(ranks);
    lenders = new std::vector<Rank>;
  }
  if (!std::exchange((*loans)[lender], std::move(loan))) lenders->push_back(lender);
}

// Gives back the memory of ranks that have left. It also ends a try_drop_all() that did not finish.
void BorrowedMemory::drop_closed() {
  if (loans == nullptr) return;
  const auto is_closed = [](Rank lender) { return (*loans)[lender]->gate().is_closed.load(); };
  if (std::ranges::any_of(*lenders, is_closed)) {
    if (const Lock lock{mutex, std::try_to_lock}) {
      std::erase_if(*lenders, [&](Rank lender) {
        if (is_closed(lender)) (*loans)[lender].reset();
        return !(*loans)[lender];
      });
    }
  }
  is_usable = !lenders->empty();
}

bool BorrowedMemory::try_drop_all() {
  if (loans == nullptr || lenders->empty()) return true;
  is_usable = false;
  const Lock lock(mutex, std::try_to_lock);
  if (!lock) return false;
  for (const Rank lender : std::exchange(*lenders, {})) (*loans)[lender].reset();
  return true;
}

}  // namespace ferry::rank
