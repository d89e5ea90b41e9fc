#include "image/threads/trampoline.h"

#include <bit>

#include "image/file_ids/guest_state.h"

namespace ferry::image {
namespace {

// A conservative garbage collector looks for pointers only in registers and on the stack.
Result<> push_pointers(const RemoteMemory& memory, Registers& registers) {
  constexpr std::size_t red_zone_bytes = 128;
  const std::array pointers{registers.rbx, registers.rsi, registers.rdi};
  static_assert(red_zone_bytes + sizeof pointers == 152, "the trampoline pops them");
  const Address top = registers.rsp - red_zone_bytes - sizeof pointers;
  FERRY_TRY(memory.store(top, pointers));
  registers.rsp = top;
  return {};
}

}  // namespace

static_assert(offsetof(Trampoline, rip) == 64 && offsetof(Trampoline, message_bytes) == 104);
static_assert(offsetof(Trampoline, arguments) == 136 && offsetof(Trampoline, control_room) == 192);

// In the preloaded library if the process has it, and otherwise in the stub.
Address after_trampoline_call(const RemoteMemory& memory) {
  const Result<FileUsage> usage = memory.load<FileUsage>(guest_state_address);
  if (!usage || usage->mark != FileUsage::valid || usage->trampoline == 0)
    return stub::after_trampoline_call;
  return usage->trampoline + (stub::after_trampoline_call - stub::system_call);
}

bool on_trampoline(const RemoteMemory& memory, const Registers& registers) {
  return registers.rip == stub::after_trampoline_call ||
         registers.rip == after_trampoline_call(memory);
}

Result<Trampoline> Trampolines::make_record(Registers& registers, std::size_t size_bytes) {
  const RemoteMemory& memory = tracee_.memory();
  const bool has_record = on_trampoline(memory, registers);
  Trampoline record{.is_in_use = 1,
                    .rdi = registers.rdi,
                    .rsi = registers.rsi,
                    .rdx = registers.rdx,
                    .r10 = registers.r10,
                    .r8 = registers.r8,
                    .rbx = registers.rbx,
                    .rip = registers.rip,
                    .number = registers.orig_rax};
  if (has_record) record = FERRY_TRY(memory.load<Trampoline>(registers.rbx));
  if (record.size_bytes >= size_bytes) return record;

  const Address code = after_trampoline_call(memory);
  if (code == stub::after_trampoline_call) FERRY_TRY(tracee_.plant_stub());
  const Range place = FERRY_TRY(allocate(std::bit_ceil(size_bytes)));
  if (has_record)
    FERRY_TRY(memory.store(registers.rbx, Trampoline{.size_bytes = record.size_bytes}));
  if (!has_record) FERRY_TRY(push_pointers(memory, registers));
  record.size_bytes = place.size;
  registers.rbx = place.start;
  registers.rip = registers.rcx = code;
  return record;
}

Result<std::optional<std::uint64_t>> Trampolines::control_room(const Registers& registers,
                                                               const msghdr& message) const {
  if (on_trampoline(tracee_.memory(), registers)) {
    const auto record = FERRY_TRY(tracee_.memory().load<Trampoline>(registers.rbx));
    if (record.rsi != registers.rsi) return record.control_room;
  }
  const msghdr before = tracee_.awaited_message(registers.rsi);
  if (before.msg_control != message.msg_control) return std::nullopt;
  return before.msg_controllen;
}

Result<Range> Trampolines::allocate(std::size_t size_bytes) {
  if (end_ == 0) find_free_records();
  if (const auto fit = free_.lower_bound(size_bytes); fit != free_.end()) {
    const auto taken = free_.extract(fit);
    return Range{taken.mapped(), taken.key()};
  }
  const Address last = end_ + size_bytes - 1;
  if (last >= trampoline_records_end) return fail("too many of its calls have been interrupted");
  if (!tracee_.memory().load<std::byte>(last)) {
    FERRY_TRY(tracee_.map_memory(
        {last / trampoline_records_step * trampoline_records_step, trampoline_records_step}));
  }
  return Range{std::exchange(end_, last + 1), size_bytes};
}

void Trampolines::find_free_records() {
  for (end_ = trampoline_records;;) {
    const auto record = tracee_.memory().load<Trampoline>(end_).value_or(Trampoline());
    if (record.size_bytes == 0) return;
    if (record.is_in_use == 0) free_.emplace(record.size_bytes, end_);
    end_ += record.size_bytes;
  }
}

}  // namespace ferry::image
