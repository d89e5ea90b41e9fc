#include "image/source/inspection.h"

#include "image/wire.h"

namespace ferry::image {

void Inspection::note(std::string_view seen) {
  digest = digest_of(as_bytes(seen), digest);
}

Result<> Inspection::for_each(const std::function<Result<>(InspectedProcess&)>& step) {
  for (auto process = processes.begin(); process != processes.end();) {
    const auto look = [&] { return step(*process); };
    if (is_frozen()) FERRY_TRY(process->member.explain(look()));
    const bool stays = is_frozen() || FERRY_TRY(look_at_running(process->member, look));
    process = stays ? process + 1 : processes.erase(process);
  }
  return {};
}

}  // namespace ferry::image
