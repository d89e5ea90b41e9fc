#include "image/io_uring/ring.h"

#include <linux/io_uring.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <memory>
#include <numeric>
#include <set>

#include "image/borrow.h"
#include "image/descriptors/of_kind.h"
#include "image/memory/ranges.h"
#include "image/proc.h"
#include "image/trace/calls.h"
#include "image/trace/smaps.h"

namespace ferry::image {
namespace {

// Older headers lack these.
constexpr unsigned enter_registered_ring = 1U << 4;
constexpr unsigned register_buffer_ring = 22;
constexpr unsigned register_buffer_status = 26;

// The kernel's counters can only be counted up, in the freeze. This many take about 5 s.
constexpr std::uint32_t served_max = 30'000'000;

std::uint32_t field(std::string_view info, std::string_view label) {
  const std::string_view value = value_after(info, label);
  return value.starts_with("0x") ? leading_number(value.substr(2), 16) : leading_number(value);
}

bool has_polling_thread(std::string_view info) {
  return value_after(info, "SqThread") != "-1";
}

// Returns the errno, or zero.
int try_register(int ring, unsigned operation, void* argument) {
  return syscall(SYS_io_uring_register, ring, operation, argument, 1) < 0 ? errno : 0;
}

// Before Linux 6.8 the only question is an attempt to register a ring at an impossible address.
bool has_buffer_group(int ring, std::uint16_t group) {
  std::array<std::uint32_t, 10> status{group};
  if (const int answer = try_register(ring, register_buffer_status, &status); answer != EINVAL)
    return answer == 0;
  struct {
    std::uint64_t address;
    std::uint32_t entries;
    std::uint16_t group;
    std::array<std::uint16_t, 13> reserved;
  } attempt{user_space_end, 1, group, {}};
  return try_register(ring, register_buffer_ring, &attempt) == EEXIST;
}

io_uring_params parameters_of(const IdleRing& ring) {
  return {.cq_entries = ring.completion_slots, .flags = IORING_SETUP_CQSIZE};
}

Bytes offsets_in(const io_uring_params& layout) {
  const ByteView bytes =
      std::as_bytes(std::span(&layout, 1)).subspan(offsetof(io_uring_params, sq_off));
  return {bytes.begin(), bytes.end()};
}

// One of a ring's two areas, mapped into the host.
struct Area {
  static Result<Area> map(int ring, std::uint64_t offset, std::size_t size) {
    void* const start =
        mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, ring, static_cast<off_t>(offset));
    if (start == MAP_FAILED) return fail_errno("cannot map its io_uring");
    return Area{{static_cast<std::byte*>(start), size},
                {start, [size](void* mapped) { munmap(mapped, size); }}};
  }

  template <class T>
  std::span<T> array(std::size_t offset, std::size_t count) const {
    return {reinterpret_cast<T*>(bytes.subspan(offset, count * sizeof(T)).data()), count};
  }
  std::atomic_ref<std::uint32_t> word(std::size_t offset) const {
    return std::atomic_ref(array<std::uint32_t>(offset, 1)[0]);
  }

  MutableByteView bytes;
  std::shared_ptr<void> mapping;
};

std::size_t queue_bytes(const io_uring_params& layout) {
  return layout.sq_off.array + layout.sq_entries * sizeof(std::uint32_t);
}

Result<Area> map_requests(int ring, const io_uring_params& layout) {
  return Area::map(ring, IORING_OFF_SQES, layout.sq_entries * sizeof(io_uring_sqe));
}

// Leaves out the index array if the ring has no room for one.
Result<Area> map_existing_queues(int ring, const io_uring_params& layout) {
  Result<Area> whole = Area::map(ring, IORING_OFF_SQ_RING, queue_bytes(layout));
  const Pipe probe = FERRY_TRY(make_pipe());
  if (whole && write_all(probe.write_end.get(), whole->bytes.last(1))) return whole;
  return Area::map(ring, IORING_OFF_SQ_RING, layout.sq_off.array);
}

std::set<std::uint64_t> listed_marks(std::string_view info, std::string_view kind) {
  constexpr std::string_view label = "user_data:";
  std::set<std::uint64_t> marks;
  for (const std::string_view line : lines_of(info)) {
    const std::size_t at = line.find(label);
    if (at != line.npos && line.find(kind) != line.npos)
      marks.insert(leading_number(line.substr(at + label.size())));
  }
  return marks;
}

// The kernel does not tell a ring's flags, but it lists the entries between head and tail as it
// would read them. So this numbers all entries, and moves the heads back, which submits nothing.
// The caller puts the contents back.
Result<bool> try_index_array(int ring, const io_uring_params& layout, const Area& queues,
                             const Area& requests) {
  constexpr std::uint64_t first_mark = 0x6665'7272'7900'0000;
  const auto mark = [&]<class Entry>(std::span<Entry> entries) {
    std::set<std::uint64_t> marks;
    std::ranges::fill(std::as_writable_bytes(entries), std::byte{});
    for (Entry& entry : entries) marks.insert(entry.user_data = first_mark + marks.size());
    return marks;
  };
  const auto all_requests = mark(requests.array<io_uring_sqe>(0, layout.sq_entries));
  const auto all_completions =
      mark(queues.array<io_uring_cqe>(layout.cq_off.cqes, layout.cq_entries));
  if (queues.bytes.size() == queue_bytes(layout))
    std::ranges::fill(queues.array<std::uint32_t>(layout.sq_off.array, layout.sq_entries),
                      layout.sq_entries - 1);
  queues.word(layout.sq_off.head) = queues.word(layout.sq_off.tail) - layout.sq_entries;
  queues.word(layout.cq_off.head) = queues.word(layout.cq_off.tail) - layout.cq_entries;
  const std::string info = FERRY_TRY(read_own_fdinfo(ring));
  const auto listed = listed_marks(info, "opcode:");
  if (listed_marks(info, "res:") == all_completions) {
    if (listed == std::set{*all_requests.rbegin()}) return true;
    if (listed == all_requests || listed.empty()) return false;  // some kernels then list none
  }
  return fail("its io_uring has entries of double size");
}

// Leaves the flags to the kernel, whose polling thread says there whether it sleeps.
void put_contents(const IdleRing& captured, const io_uring_params& layout, const Area& queues,
                  const Area& requests) {
  const std::size_t after_flags = layout.sq_off.flags + sizeof(std::uint32_t);
  std::ranges::copy(ByteView(captured.queues).first(layout.sq_off.flags), queues.bytes.begin());
  std::ranges::copy(ByteView(captured.queues).subspan(after_flags), &queues.bytes[after_flags]);
  std::ranges::copy(captured.requests, requests.bytes.begin());
}

// Submits empty requests, because no call sets the kernel's own counters.
Result<> count_up(int ring, const io_uring_params& layout, const Area& queues, std::uint32_t goal) {
  for (std::uint32_t done = 0; (done = queues.word(layout.cq_off.tail)) != goal;) {
    const std::uint32_t batch = std::min(goal - done, layout.sq_entries);
    queues.word(layout.cq_off.head) = done;
    queues.word(layout.sq_off.tail) = done + batch;
    if (syscall(SYS_io_uring_enter, ring, batch, batch,
                IORING_ENTER_GETEVENTS | IORING_ENTER_SQ_WAKEUP, nullptr, 0) < 0 &&
        errno != EINTR)
      return fail_errno("cannot use an io_uring");
  }
  return {};
}

}  // namespace

Result<> check_ring(std::string_view info) {
  if (value_after(info, "SqMask").empty())
    return fail("it has an io_uring, which moves only from Linux 5.16 on");
  if (field(info, "UserFiles") > 0 || field(info, "UserBufs") > 0 ||
      info.find("Personalities:") != info.npos)
    return fail("its io_uring has registered files, buffers or credentials");
  if (field(info, "CachedSqHead") > served_max)
    return fail("its io_uring has served more than {} requests", served_max);
  return {};
}

// fdinfo shows none of these, but each makes some call fail in its own way.
Result<> check_hidden_state(int ring) {
  int no_descriptor = -1;
  const int answer = try_register(ring, IORING_REGISTER_EVENTFD, &no_descriptor);
  if (answer == EBUSY) return fail("its io_uring has an eventfd registered");
  if (answer != EBADF || syscall(SYS_io_uring_enter, ring, 0, 0, 0, nullptr, 0) != 0)
    return fail("its io_uring is disabled, restricted or tied to one thread");
  for (std::uint32_t group = 0; group <= UINT16_MAX; ++group) {
    if (has_buffer_group(ring, group)) return fail("its io_uring has provided buffers");
  }
  return {};
}

// Each request has one completion. One that can have several stays in the list of polls.
bool has_requests_under_way(std::string_view info) {
  const std::uint32_t submitted = field(info, has_polling_thread(info) ? "SqTail" : "CachedSqHead");
  return submitted != field(info, "CqTail") || submitted != field(info, "SqHead") ||
         info.find("  op=") != info.npos;
}

Result<IdleRing> capture_ring(int ring) {
  const std::string info = FERRY_TRY(read_own_fdinfo(ring));
  FERRY_TRY(check_hidden_state(ring));
  IdleRing captured{field(info, "SqMask") + 1, field(info, "CqMask") + 1, field(info, "CqTail"),
                    has_polling_thread(info)};
  io_uring_params layout = parameters_of(captured);
  // The end of a ring interrupts each thread that has made or used it.
  FERRY_TRY(
      std::async(std::launch::async, [&]() -> Result<> {
        if (Fd(static_cast<int>(syscall(SYS_io_uring_setup, captured.request_slots, &layout))))
          return {};
        return fail_errno("cannot make an io_uring");
      }).get());
  captured.offsets = offsets_in(layout);
  const Area queues = FERRY_TRY(map_existing_queues(ring, layout));
  const Area requests = FERRY_TRY(map_requests(ring, layout));
  captured.queues.assign(queues.bytes.begin(), queues.bytes.end());
  captured.requests.assign(requests.bytes.begin(), requests.bytes.end());
  const Result<bool> has_index_array = try_index_array(ring, layout, queues, requests);
  put_contents(captured, layout, queues, requests);
  captured.has_index_array = FERRY_TRY(has_index_array);
  return captured;
}

// Each thread has a table of its own, which only that thread can try.
Result<> check_no_registered_rings(Tracee& frozen) {
  constexpr std::size_t table_size = 16;
  for (const int thread : FERRY_TRY(list_threads(frozen.pid()))) {
    Calls calls(frozen, thread);
    for (std::size_t i = 0; i < table_size; ++i)
      calls.attempt(SYS_io_uring_enter, i, 0, 0, enter_registered_ring, 0, 0);
    FERRY_TRY(calls.run());
    for (std::size_t i = 0; i < table_size; ++i) {
      if (calls.result(i) == 0) return fail("it has registered the descriptor of an io_uring");
    }
  }
  return {};
}

bool has_used_paths(const IdleRing& ring) {
  constexpr int set_attribute = 42;  // older headers lack these two
  constexpr int get_attribute = 44;
  const std::set<int> with_path{IORING_OP_OPENAT,    IORING_OP_OPENAT2,  IORING_OP_STATX,
                                IORING_OP_RENAMEAT,  IORING_OP_UNLINKAT, IORING_OP_MKDIRAT,
                                IORING_OP_SYMLINKAT, IORING_OP_LINKAT,   set_attribute,
                                get_attribute};
  for (std::size_t at = offsetof(io_uring_sqe, opcode); at < ring.requests.size();
       at += sizeof(io_uring_sqe)) {
    if (with_path.contains(std::to_integer<int>(ring.requests[at]))) return true;
  }
  return false;
}

// The new ring always has an index array. One that counts up is as good as none.
Result<int> make_ring(Tracee& restore_target, const IdleRing& captured) {
  constexpr std::uint32_t polling_milliseconds = 10;  // the kernel does not tell; this is libuv's
  io_uring_params layout = parameters_of(captured);
  if (captured.has_polling_thread) layout.flags |= IORING_SETUP_SQPOLL;
  layout.sq_thread_idle = polling_milliseconds;
  Calls calls(restore_target);
  const Address placed = calls.place(layout);
  calls.add("make an io_uring (see kernel.io_uring_disabled)", SYS_io_uring_setup,
            captured.request_slots, placed);
  const auto number = static_cast<int>(FERRY_TRY(calls.run()));
  layout = calls.fetch<io_uring_params>(placed);
  const Fd pidfd = FERRY_TRY(open_pidfd(restore_target.pid()));
  const Fd ring = FERRY_TRY(borrow(pidfd.get(), number));

  const Area queues = FERRY_TRY(Area::map(ring.get(), IORING_OFF_SQ_RING, queue_bytes(layout)));
  const Area requests = FERRY_TRY(map_requests(ring.get(), layout));
  if (offsets_in(layout) != captured.offsets || captured.queues.size() > queues.bytes.size() ||
      captured.queues.size() < layout.sq_off.array ||
      captured.requests.size() != requests.bytes.size())
    return fail("it has an io_uring, which the destination's kernel lays out differently");
  FERRY_TRY(std::async(std::launch::async, [&] {
              return count_up(ring.get(), layout, queues, captured.served);
            }).get());
  put_contents(captured, layout, queues, requests);
  if (!captured.has_index_array) {
    const auto indices = queues.array<std::uint32_t>(layout.sq_off.array, layout.sq_entries);
    std::iota(indices.begin(), indices.end(), 0);
  }
  return number;
}

Result<> check_within_ring(const IdleRing& ring, const RingMapping& mapping) {
  if (mapping.offset != IORING_OFF_SQES || mapping.range.size < ring.requests.size() + page_bytes)
    return {};
  return fail("its io_uring has entries of double size");
}

// The kernel takes no address for a ring, and picks the highest gap that fits. So the gaps above
// the old place are filled for a moment.
Result<> map_ring(Tracee& restore_target, const RingMapping& mapping) {
  const Range wanted = mapping.range;
  Calls calls(restore_target);
  const auto map = [&] {
    calls.add("map an io_uring", SYS_mmap, 0, wanted.size, mapping.protection, MAP_SHARED,
              mapping.number, mapping.offset);
    return calls.run();
  };
  Address place = FERRY_TRY(map());
  if (place > wanted.start) {
    calls.add("unmap memory", SYS_munmap, place, wanted.size);
    FERRY_TRY(calls.run());
    const std::string maps = FERRY_TRY(read_proc(restore_target.pid(), "maps"));
    Ranges used;
    for (const SmapsEntry& entry : parse_smaps(maps)) append(used, entry.range);
    const Ranges gaps = difference({{wanted.end(), place - wanted.start}}, used);
    for (const auto [start, size] : gaps) {
      calls.add("reserve addresses", SYS_mmap, start, size, PROT_NONE,
                MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
    }
    place = FERRY_TRY(map());
    for (const auto [start, size] : gaps) calls.add("unmap memory", SYS_munmap, start, size);
  }
  if (place != wanted.start)
    return fail("its io_uring at {:#x} would be at {:#x} at the destination", wanted.start, place);
  for (const int advice : mapping.advice)
    calls.add("advise the kernel on an io_uring", SYS_madvise, place, wanted.size, advice);
  FERRY_TRY(calls.run());
  return {};
}

}  // namespace ferry::image
