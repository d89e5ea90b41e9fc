#include "agent/home/launch_note.h"

#include <fcntl.h>
#include <unistd.h>

#include "agent/contact.h"
#include "agent/home/returns_directory.h"
#include "agent/home/store_log.h"
#include "base/directories.h"
#include "base/fd.h"

namespace ferry::agent::home {
namespace {

// The first line has one of these for each node, so that each changes its own byte. The job's
// record follows.
constexpr char first_node = 'f';
constexpr char spare = 's';
constexpr char struck = '-';

constexpr const char* extension = ".nodes";

std::string path_of(JobId job) {
  return fmt::format("{}/launch-{}.{}{}", records_directory(), format_job_id(job), command_writer,
                     extension);
}

bool is_all_struck(std::string_view text) {
  return text.find_first_not_of(struck) == text.find('\n');
}

}  // namespace

bool needs_launch_note(const protocol::JobSpec& spec) {
  return spec.node_count() > 1 && !spec.native &&
         spec.agents.launcher != protocol::Launcher::stand_in;
}

Result<> write_launch_note(const protocol::JobSpec& spec) {
  std::string marks(spec.node_count(), spare);
  for (const NodeId node : spec.first_nodes) marks[node] = first_node;
  FERRY_TRY(make_private_directories(records_directory()));
  FERRY_TRY(replace_file(path_of(spec.id), marks + '\n' + to_text(record_of(spec))));
  remove_expired_logs(command_writer, extension);
  return {};
}

void remove_launch_note(JobId job) {
  unlink(path_of(job).c_str());
}

bool strike_from_launch_note(JobId job, const std::vector<NodeId>& nodes) {
  const Result<Fd> file = open_file(path_of(job), O_RDWR | O_NONBLOCK);
  if (!file) return false;
  for (const NodeId node : nodes) std::ignore = pwrite(file->get(), &struck, 1, node);
  if (read_to_end(file->get()).map(is_all_struck) == true) remove_launch_note(job);
  return true;
}

// The clients of a file server may each have missed another's byte, and so have left the note.
std::vector<LaunchNote> read_launch_notes() {
  std::vector<LaunchNote> notes;
  for (const std::string& path : list_files({}, extension).value_or(std::vector<std::string>())) {
    const std::string text = read_own_file(path).value_or("");
    const std::size_t count = text.find('\n');
    const Result<Record> record = parse_record(text.substr(count + 1));
    if (!record || record->nodes.size() != count) continue;
    if (is_all_struck(text)) {
      remove_launch_note(record->job);
      continue;
    }
    LaunchNote& note = notes.emplace_back(*record);
    for (NodeId node = 0; node < count; ++node) {
      if (text[node] == first_node) note.unheard_first_nodes.push_back(node);
    }
  }
  return notes;
}

}  // namespace ferry::agent::home
