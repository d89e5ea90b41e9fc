#include "agent/home/conflict_note.h"

#include <unistd.h>

#include "agent/contact.h"
#include "agent/home/returns_directory.h"
#include "base/codec.h"
#include "base/log.h"
#include "image/files/sync.h"
#include "image/local/in_time.h"

namespace ferry::agent::home {
namespace {

using image::local::in_time;
using Outcomes = std::vector<protocol::home::Outcome>;

constexpr const char* extension = ".conflicts";

std::vector<std::string> paths_of(std::optional<JobId> job) {
  return list_files(job, extension).value_or(std::vector<std::string>());
}

std::string path_of(JobId job, const std::string& holder) {
  return record_path(job, holder, extension);
}

Result<Outcomes> read_outcomes(const std::string& path) {
  return decode<Outcomes>(as_bytes(FERRY_TRY(read_own_file(path))));
}

}  // namespace

void add_to_conflict_note(const std::string& holder, const protocol::home::Outcome& outcome) {
  const auto noted = in_time([path = path_of(outcome.job, holder), outcome]() -> Result<> {
    Outcomes all = read_outcomes(path).value_or(Outcomes());
    all.push_back(outcome);
    FERRY_TRY(replace_file(path, as_text(encode(all))));
    return image::sync_files({path, records_directory()});
  });
  if (!noted) log_warning("files: cannot note a conflict: {}", noted.error().message);
}

Outcomes read_conflict_note(JobId job, const std::string& holder) {
  return in_time([path = path_of(job, holder)] { return read_outcomes(path); })
      .value_or(Outcomes());
}

void remove_conflict_note(JobId job, const std::string& holder) {
  std::ignore = in_time([path = path_of(job, holder)]() -> Result<> {
    unlink(path.c_str());
    return {};
  });
}

Outcomes read_conflict_notes() {
  Outcomes all;
  for (const std::string& path : paths_of({}))
    std::ranges::move(read_outcomes(path).value_or(Outcomes()), std::back_inserter(all));
  return all;
}

void remove_conflict_notes(JobId job) {
  for (const std::string& path : paths_of(job)) unlink(path.c_str());
}

}  // namespace ferry::agent::home
