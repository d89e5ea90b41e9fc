#include "image/local/system_changes.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <sstream>

#include "base/packet.h"
#include "image/files/file.h"
#include "image/local/change_records.h"

namespace ferry::image::local {

Result<std::pair<Fd, Fd>> SystemChanges::add_keeper() {
  const std::scoped_lock lock(mutex_);
  if (!records_) records_.reset(memfd_create("system-changes", MFD_CLOEXEC));
  if (!records_) return fail_errno("cannot make a file in memory");
  std::erase_if(lines_, [](const auto& line) {
    pollfd closed{line->get()};
    return poll(&closed, 1, 0) == 1;
  });
  Fd appender = FERRY_TRY(open_file(path_to(records_.get()), O_WRONLY | O_APPEND));
  auto [ours, theirs] = FERRY_TRY(make_socket_pair(SOCK_SEQPACKET));
  lines_.push_back(std::make_shared<const Fd>(std::move(ours)));
  return std::pair(std::move(appender), std::move(theirs));
}

// A keeper that ends records the rest before its line closes, so a closed line is an answer too.
Result<SystemChanges::Report> SystemChanges::collect() {
  const std::scoped_lock alone(collecting_);
  std::unique_lock lock(mutex_);
  if (!records_) return Report();
  const auto lines = lines_;
  lock.unlock();
  for (const auto& line : lines) std::ignore = send_packet(line->get(), as_bytes("?"));
  for (const auto& line : lines) std::ignore = receive_packet(line->get());
  std::istringstream records(FERRY_TRY(read_file(path_to(records_.get()))));
  Report report{.has_keepers = true};
  for (std::string record; std::getline(records, record, '\0') && !records.eof();) {
    const bool is_change = ChangeRecord{record[0]} == ChangeRecord::changed;
    (is_change ? report.changed : report.unwatched).insert(record.substr(1));
  }
  return report;
}

}  // namespace ferry::image::local
