// The service thread maps the memory as soon as the answer comes. So a rank that has flushed has
// the mapping exactly if its agent counts it as a holder, and never has the descriptor.
#include <sys/mman.h>

#include "rank/engine/engine.h"

namespace ferry::rank {
namespace {

Result<> map_at(MutableByteView place, std::span<const Fd> descriptors) {
  if (descriptors.empty()) return fail("the rank has no free descriptor; raise ulimit -n");
  if (mmap(place.data(), place.size(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
           descriptors.front().get(), 0) == MAP_FAILED)
    return fail_errno("cannot map {} bytes", place.size());
  return {};
}

}  // namespace

Result<> Engine::map_group_memory(const protocol::AskForGroupMemory& question, std::byte* place) {
  WantedMemory wanted{question, place};
  Lock lock(mutex_);
  wanted_memory_[question.id] = &wanted;
  channels_.tell_agent(question);
  carry_out();
  wait_until(lock, [&] { return wanted.outcome.has_value(); });
  return *wanted.outcome;
}

// A question that was repeated can be refused twice.
void Engine::take_group_memory(const protocol::GroupMemoryAnswer& answer,
                               std::vector<Fd> descriptors) {
  const auto found = wanted_memory_.extract(answer.id);
  if (found.empty()) return;
  WantedMemory& wanted = *found.mapped();
  wanted.outcome = answer.failure.empty()
                       ? map_at({wanted.place, wanted.question.bytes}, descriptors)
                       : fail("{}", answer.failure);
}

void Engine::ask_again_for_group_memory() {
  for (const auto& [id, wanted] : wanted_memory_) tell_agent(wanted->question);
}

}  // namespace ferry::rank
