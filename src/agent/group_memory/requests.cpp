#include "agent/group_memory/requests.h"

#include <sys/resource.h>

#include <algorithm>

#include "base/log.h"
#include "image/group_memory/group_memory.h"
#include "image/rank_gate.h"

namespace ferry::agent {
namespace {

struct Grant {
  image::GroupMemoryPtr memory;
  std::vector<Fd> descriptors;  // one for each member
};

// The kernel gives the lowest free number, so a high one shows how many are in use. The upper half
// is left to links and moves.
Result<> check_descriptors_left(const Fd& newest) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (std::cmp_less(newest.get(), limit.rlim_cur / 2)) return {};
  return fail("the agent has used half of its {} descriptors; free windows, or raise ulimit -n",
              limit.rlim_cur);
}

Result<Grant> make_grant(const protocol::AskForGroupMemory& question) {
  Grant grant{FERRY_TRY(image::GroupMemory::create(question.id, question.bytes))};
  while (grant.descriptors.size() < question.members.size())
    grant.descriptors.push_back(FERRY_TRY(grant.memory->open()));
  FERRY_TRY(check_descriptors_left(grant.descriptors.front()));
  return grant;
}

}  // namespace

void GroupMemoryRequests::on_rank_message(Rank rank, const protocol::FromRank& message) {
  if (const auto* question = std::get_if<protocol::AskForGroupMemory>(&message))
    ask(rank, *question);
  if (const auto* released = std::get_if<protocol::ReleaseGroupMemory>(&message))
    release(rank, released->id);
}

// A rank repeats its question after a Resume, which may have crossed the answer.
void GroupMemoryRequests::ask(Rank rank, const protocol::AskForGroupMemory& question) {
  const auto process = ranks_.process(rank);
  if (!process || process->group_memory()->find(question.id) ||
      std::ranges::count(question.members, rank) != 1)
    return;
  image::gate_of(*process).note_hold(fmt::format("rank {} before a shared window", rank));
  Request& request = open_.try_emplace(question.id, question).first->second;
  request.askers[rank] = ranks_.find(rank)->epoch;
  if (request.askers.size() < question.members.size()) return;
  forget_departed_askers();
  const auto can_take_it = [&](Rank member) {
    return request.askers.contains(member) && !ranks_.awaits_resume(member);
  };
  if (!std::ranges::all_of(question.members, can_take_it)) return;
  open_.erase(question.id);
  answer(question);
}

void GroupMemoryRequests::answer(const protocol::AskForGroupMemory& question) {
  Result<Grant> grant = make_grant(question);
  log_debug("{} ranks share {} bytes", question.members.size(), question.bytes);
  for (std::size_t index = 0; index < question.members.size(); ++index) {
    const Rank member = question.members[index];
    std::vector<Fd> descriptors;
    if (grant) {
      ranks_.process(member)->group_memory()->add(grant->memory);
      descriptors.push_back(std::move(grant->descriptors[index]));
    }
    ranks_.tell(member,
                protocol::GroupMemoryAnswer{question.id, grant ? "" : grant.error().message},
                std::move(descriptors));
  }
}

void GroupMemoryRequests::release(Rank rank, std::uint64_t id) {
  open_.erase(id);
  if (const auto process = ranks_.process(rank)) process->group_memory()->release(id);
}

void GroupMemoryRequests::forget_departed_askers() {
  const auto has_departed = [this](const auto& asker) {
    return !ranks_.process(asker.first) || ranks_.find(asker.first)->epoch != asker.second;
  };
  for (auto& [id, request] : open_) std::erase_if(request.askers, has_departed);
  std::erase_if(open_, [](const auto& entry) { return entry.second.askers.empty(); });
}

std::vector<GroupMemoryRequests::Separation> GroupMemoryRequests::find_separations() {
  forget_departed_askers();
  std::vector<Separation> found;
  for (const auto& [id, request] : open_) {
    const std::vector<Rank>& members = request.question.members;
    const auto absent =
        std::ranges::find_if(members, [this](Rank each) { return !ranks_.find(each); });
    if (absent != members.end())
      found.push_back({id, request.askers.begin()->first, *absent, request.since});
  }
  return found;
}

}  // namespace ferry::agent
