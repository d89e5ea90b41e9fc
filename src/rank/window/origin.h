// The side of a window that makes accesses. Where it can reach the target's memory it carries them
// out itself, and otherwise it gives orders. It may change between the two at any piece. Safe for
// many threads.
#pragma once

#include "base/time.h"
#include "rank/window/orders_given.h"

namespace ferry::rank::window {

struct Datatype {
  Datatype(LayoutPtr own_layout, std::int64_t own_extent, Element own_element);

  LayoutPtr layout;
  std::int64_t extent;
  Element element;
  std::uint64_t bytes;
  std::optional<std::int64_t> block_offset;  // if the layout is one block
};

// In a window, the address is 0.
struct Data {
  std::uintptr_t address = 0;
  std::uint64_t count = 0;
  const Datatype* type = nullptr;  // null if there is no such data

  std::uint64_t bytes() const { return type != nullptr ? count * type->bytes : 0; }
  bool is_contiguous() const {
    return bytes() == 0 ||
           (type->block_offset && (count == 1 || type->extent == std::int64_t(type->bytes)));
  }
  // Only of contiguous data. Cut off at its end.
  MutableByteView part(std::uint64_t from, std::uint64_t part_bytes) const {
    if (from >= bytes()) return {};
    return {reinterpret_cast<std::byte*>(address + *type->block_offset + from),
            std::min(part_bytes, bytes() - from)};
  }
};

struct Access {
  Action action;
  Data in_window;
  Data operand;
  Data result;
  Ticket ticket;
};

class Origin {
 public:
  // `shared_regions` has every rank's region if the window is shared memory, and is otherwise
  // empty.
  Origin(std::vector<Address> addresses, int own_rank, Region own_region,
         std::vector<Region> shared_regions = {});

  int size() const { return orders_.size(); }
  std::span<const Region> shared_regions() const { return shared_regions_; }

  void access(int target, const Access& access);
  void access_piece(int target, const Action& action, const Piece& piece,
                    const OrderOptions& options = {});
  void signal(int target, Action::Kind kind, std::uint32_t number = 0);

  void lock(int target, bool exclusive);
  void lock_every_target();       // shared
  void begin_unlock(int target);  // a flush ends it
  bool ask_register(Action::Kind kind);

  // Waits until the program may use operands and results again. With `remote`, it also waits until
  // the target has carried out the orders.
  void flush(int target, bool remote);
  void flush_all(bool remote);

 private:
  // Calls `work` with the target's region and returns its answer, or false if it is out of reach.
  template <class Work>
  bool visit(int target, Work work);
  template <class Work>
  bool visit_in_sequence(int target, Work work);
  bool is_within_reach(int target);

  [[gnu::noinline]] void access_in_pieces(int target, const Access& access);
  [[gnu::noinline]] void give_order(int target, const Action& action, const Piece& piece,
                                    const OrderOptions& options);
  void try_to_draw_level(int target);

  bool try_lock_directly(int target, bool exclusive, Duration patience);
  void ask_for_lock(int target, bool exclusive, Answer& answer);
  void try_shared_locks(int first, std::span<Answer> answers, Instant until);
  void give_back_locks(int first, std::vector<Answer>& answers);

  OrdersGiven orders_;
  const int own_rank_;
  const Rank own_job_rank_;
  const Region own_region_;
  const std::vector<Region> shared_regions_;
};

}  // namespace ferry::rank::window
