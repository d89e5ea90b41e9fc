#include "image/keeper/mount_use.h"

#include <fcntl.h>
#include <sys/mount.h>

#include <sstream>
#include <utility>

namespace ferry::image::keeper {
namespace {

constexpr const char* table_path = "/proc/self/mountinfo";

// Each line follows a newline.
std::string read_table() {
  return '\n' + read_file(table_path).value_or("");
}

// The start of the line of the uppermost mount at that point. This asks no file system.
Result<std::string> line_start_of(const std::string& point) {
  const Fd opened = FERRY_TRY(open_file(point, O_PATH));
  const std::string info = FERRY_TRY(read_file(fmt::format("/proc/self/fdinfo/{}", opened.get())));
  constexpr std::string_view label = "mnt_id:";
  std::string id;
  std::string parent;
  std::istringstream(info.substr(info.find(label) + label.size())) >> id;
  const std::string table = read_table();
  const std::size_t line = table.find('\n' + id + ' ');
  if (line == table.npos) return fail("{} is no longer mounted", point);
  std::istringstream(table.substr(line)) >> id >> parent;
  return fmt::format("\n{} {} ", id, parent);
}

}  // namespace

// The marks come last, since the way to one mount may lead through another.
void MountUse::watch(const std::vector<std::string>& points) {
  if (!points.empty() && !table_) table_.reset(open(table_path, O_RDONLY | O_CLOEXEC));
  for (const std::string& point : points) cover(point);
  for (const std::string& point : points) {
    if (covers_.contains(point) && umount2(point.c_str(), MNT_EXPIRE) != 0 && errno == EAGAIN)
      marked_.push_back(point);
  }
}

void MountUse::cover(const std::string& point) {
  if (mount(point.c_str(), point.c_str(), nullptr, MS_BIND | MS_REC, nullptr) == 0) {
    if (const Result<std::string> start = line_start_of(point)) covers_[point] = *start;
  } else if (!Fd(open(point.c_str(), O_PATH | O_CLOEXEC)) && errno == EACCES) {
    unreachable_.push_back(point);
  }
}

std::vector<std::string> MountUse::list_unused() {
  follow_host();
  std::vector<std::string> unused;
  for (const std::string& point : std::exchange(marked_, {})) {
    if (umount2(point.c_str(), MNT_EXPIRE) != 0) continue;
    covers_.erase(point);
    unused.push_back(point);
  }
  watch(unused);
  unused.insert(unused.end(), unreachable_.begin(), unreachable_.end());
  return unused;
}

// A cover outlasts the mount that the host removes from beneath it, and would hide the next one.
void MountUse::follow_host() {
  const std::string table = read_table();
  std::erase_if(covers_, [&](const auto& each) {
    if (table.find(each.second) != table.npos) return false;
    umount2(each.first.c_str(), MNT_DETACH);
    std::erase(marked_, each.first);
    return true;
  });
}

}  // namespace ferry::image::keeper
