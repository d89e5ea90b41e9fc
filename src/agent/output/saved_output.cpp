#include "agent/output/saved_output.h"

#include <sys/stat.h>
#include <unistd.h>

#include "agent/contact.h"
#include "base/directories.h"
#include "base/fd.h"
#include "base/json.h"
#include "image/files/sync.h"
#include "protocol/output/printer.h"

namespace ferry::agent {
namespace {

std::string directory() {
  return ferry_home() + "/output";
}

Result<SavedOutput> read_description(std::filesystem::path path) try {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_uid != geteuid())
    return fail("{} is no file of this user", path.native());
  const Json json = Json::parse(FERRY_TRY(read_file(path)));
  return SavedOutput{path.replace_extension(),
                     json.at("job"),
                     json.at("id"),
                     json.at("node"),
                     {json.at("status"), json.at("reason")},
                     std::chrono::seconds(json.at("expiry").get<std::int64_t>()),
                     json.value("ranks", std::set<Rank>()),
                     json.value("owed_ranks", std::set<Rank>())};
} catch (const Json::exception& error) {
  return fail("{}", error.what());
}

}  // namespace

SavedOutput SavedOutput::of(const protocol::JobSpec& spec, NodeId node,
                            protocol::JobExit job_exit) {
  const std::string id = format_job_id(spec.id);
  return {fmt::format("{}/{}-{}", directory(), id, node),
          spec.name,
          id,
          spec.nodes[node].name,
          std::move(job_exit),
          unix_time() + spec.unattended_timeout};
}

Result<> SavedOutput::write(const std::string& output, const std::string& errors) const {
  FERRY_TRY(make_private_directories(directory()));
  FERRY_TRY(replace_file(stem + ".out", output));
  FERRY_TRY(replace_file(stem + ".err", errors));
  const Json json = {{"job", job_name},
                     {"id", job_id},
                     {"node", node},
                     {"status", job_exit.exit_status},
                     {"reason", job_exit.reason},
                     {"expiry", expiry / 1s},
                     {"ranks", ranks},
                     {"owed_ranks", owed_ranks}};
  FERRY_TRY(replace_file(stem + ".json", to_line(json)));
  return image::sync_files({stem + ".out", stem + ".err", stem + ".json", directory()});
}

void SavedOutput::remove() const {
  for (const char* suffix : {".json", ".out", ".err", ".not-last", ".renamed"})
    unlink((stem + suffix).c_str());
}

void SavedOutput::note_launch(const std::string& name) {
  for (const SavedOutput& saved : find_all()) {
    std::ignore = replace_file(saved.stem + ".not-last", "");
    if (saved.job_name == name) std::ignore = replace_file(saved.stem + ".renamed", "");
  }
}

bool SavedOutput::is_meant_by(const std::string& job) const {
  const auto has = [this](const char* mark) { return access((stem + mark).c_str(), F_OK) == 0; };
  return job == job_id || (job.empty() ? !has(".not-last") : job == job_name && !has(".renamed"));
}

std::vector<SavedOutput> SavedOutput::find_all() {
  std::vector<SavedOutput> all;
  std::error_code error;
  std::filesystem::directory_iterator entry(directory(), error);
  for (; !error && entry != decltype(entry)(); entry.increment(error)) {
    if (entry->path().extension() != ".json") continue;
    if (Result<SavedOutput> saved = read_description(entry->path()))
      saved->expiry < unix_time() ? saved->remove() : all.push_back(std::move(*saved));
  }
  std::ranges::sort(all, std::greater(), &SavedOutput::expiry);
  return all;
}

std::array<std::string, 2> print_to_texts(std::vector<protocol::output::Chunk> chunks,
                                          protocol::LineLabel label, std::uint32_t rank_count) {
  protocol::output::Printer printer(label, rank_count);
  std::array<std::string, 2> texts;
  for (protocol::output::Chunk& chunk : chunks) {
    printer.take(std::move(chunk));
    for (; !printer.empty(); printer.written({})) {
      for (const auto& text : printer.next_batch({})) texts[text.is_error] += text.text;
    }
  }
  return texts;
}

}  // namespace ferry::agent
