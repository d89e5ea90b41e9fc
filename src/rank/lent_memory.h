// The memory of windows, which the ranks on a node lend to each other (journal/one-sided.md).
//
// A rank keeps all that memory in one memfd. Over each link within the node it sends that memfd and
// a gate. A borrower touches the memory only while it shows as a visitor at the open gate. Before
// its flush, a rank closes its gate, waits for the visitors to leave, and unmaps all that it has
// borrowed. So no other process writes to a frozen rank, and a frozen rank holds nothing of theirs.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>

#include "base/fd.h"
#include "protocol/ids.h"
#include "rank/mutex.h"

namespace ferry::rank {

// Has its own memfd, which does not move. A gate that has closed never opens again.
struct Gate {
  // Belongs to one borrower at a time. Further borrowers give orders.
  struct alignas(128) Entrance {
    std::atomic<bool> is_taken = false;
    std::atomic<bool> has_visitor = false;
  };
  std::atomic<bool> is_closed = false;
  std::array<Entrance, 511> entrances;
};

// A shared mapping of the start of a file, which children do not inherit.
class SharedMapping {
 public:
  SharedMapping(int file, std::size_t bytes);  // has no start if that fails
  SharedMapping(const SharedMapping&) = delete;
  ~SharedMapping();

  std::byte* start() const { return start_; }
  std::size_t bytes() const { return bytes_; }
  [[gnu::cold, gnu::noinline]] bool grow_to(std::size_t bytes);

 private:
  std::byte* start_ = nullptr;
  std::size_t bytes_ = 0;
};

class LentMemory {
 public:
  static LentMemory& instance();

  // ---- For the program.

  struct Block {
    std::shared_ptr<void> memory;  // null if none can be lent
    std::uint64_t offset = 0;
  };
  Block allocate(std::size_t bytes);

  // Needs no lock, once the program makes no more windows.
  bool has_descriptor(int descriptor) const {
    return descriptor == file_.get() || descriptor == gate_number_ || descriptor == loan_number_;
  }

  // ---- For the service thread.

  struct Loan {
    std::uint64_t number = 0;  // each gate has a new one, above 0
    Fd gate;
    Fd memory;
  };
  const Loan* open_gate();  // null if there is nothing to lend
  bool try_close_gate();    // false while visitors are left; call it again

 private:
  std::uint64_t find_room(std::size_t bytes) const;
  std::byte* map_part(std::uint64_t offset, std::size_t bytes);  // null if that fails
  bool grow_file_to(std::uint64_t bytes);
  void release(void* start, std::uint64_t offset);
  Gate& gate() const { return *reinterpret_cast<Gate*>(gate_mapping_->start()); }

  Mutex mutex_;  // for the next four
  Fd file_;      // never changes once it is set
  std::uint64_t file_bytes_ = 0;
  std::byte* kept_ = nullptr;  // the start of the file, once a block has been there
  std::map<std::uint64_t, std::size_t> blocks_;  // their sizes, by offset
  std::atomic<bool> has_file_ = false;

  std::optional<Loan> loan_;
  std::optional<SharedMapping> gate_mapping_;  // set whenever loan_ is
  std::atomic<int> gate_number_ = -1;          // loan_'s descriptors, for other threads
  std::atomic<int> loan_number_ = -1;
  std::uint64_t gates_made_ = 0;
};

class BorrowedMemory {
 public:
  struct Loan {
    SharedMapping gate_mapping;
    SharedMapping memory;
    Gate::Entrance* entrance = nullptr;

    ~Loan() {
      if (entrance != nullptr) entrance->is_taken = false;
    }
    Gate& gate() const { return *reinterpret_cast<Gate*>(gate_mapping.start()); }
  };

  // For any thread. Null if that fails. The descriptors are not needed afterwards.
  static std::unique_ptr<Loan> map(std::span<const Fd> descriptors);

  // For the program. The lender cannot move while this lives, so keep it short, and never wait for
  // a message.
  class Visit {
   public:
    explicit Visit(Rank lender) {
      if (!is_usable.load(std::memory_order_relaxed)) return;
      lock_ = Lock(mutex);
      loan_ = (*loans)[lender].get();
      if (loan_ != nullptr) loan_->entrance->has_visitor = true;
    }
    Visit(const Visit&) = delete;
    ~Visit() {
      if (loan_ != nullptr) loan_->entrance->has_visitor.store(false, std::memory_order_release);
    }

    // The start of the lender's memory, or null. Each call may move it.
    std::byte* memory_up_to(std::size_t end) const {
      if (loan_ == nullptr || loan_->gate().is_closed) return nullptr;
      SharedMapping& memory = loan_->memory;
      return end <= memory.bytes() || memory.grow_to(end) ? memory.start() : nullptr;
    }

   private:
    Lock lock_;
    Loan* loan_ = nullptr;
  };

  // For the service thread, which must not wait for a visit. A call that leaves `mapped` set, or
  // returns false, could not act yet.
  static void try_accept(Rank lender, std::unique_ptr<Loan>& mapped, std::uint32_t ranks);
  static void drop_closed();
  static bool try_drop_all();

 private:
  // All change only in the service thread, which holds the mutex to change the loans.
  static inline constinit Mutex mutex;
  static inline constinit std::vector<std::unique_ptr<Loan>>* loans = nullptr;  // by lender
  static inline constinit std::vector<Rank>* lenders = nullptr;
  static inline constinit std::atomic<bool> is_usable = false;  // implies that `loans` is set
};

}  // namespace ferry::rank
