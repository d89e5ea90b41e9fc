#include "cli/launch/allocation_notes.h"

#include <fcntl.h>

#include "agent/contact.h"
#include "agent/home/store_log.h"
#include "base/directories.h"
#include "base/fd.h"
#include "image/files/sync.h"
#include "image/local/in_time.h"

namespace ferry::cli {

std::string path_of_allocation_note(const std::string& allocation, const std::string& subject) {
  if (allocation.empty()) return fmt::format("{}/{}-nodes", agent::ferry_home(), subject);
  return fmt::format("{}/allocation-{}.{}.{}", agent::home::records_directory(), allocation,
                     agent::home::command_writer, subject);
}

Result<> write_allocation_note(const std::string& allocation, const std::string& subject,
                               const std::string& text) {
  return image::local::in_time([=]() -> Result<> {
    FERRY_TRY(make_private_directories(agent::home::records_directory()));
    return agent::replace_file(path_of_allocation_note(allocation, subject), text);
  });
}

Result<> append_allocation_note(const std::string& allocation, const std::string& subject,
                                const std::string& lines) {
  const std::string text = "\n" + lines;  // a full disk may have cut the last line off
  return image::local::in_time([=]() -> Result<> {
    FERRY_TRY(make_private_directories(agent::home::records_directory()));
    const Fd file = FERRY_TRY(open_file(path_of_allocation_note(allocation, subject),
                                        O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK));
    FERRY_TRY(write_all(file.get(), as_bytes(text)));
    // An allocation's script does not outlast its host's loss of power.
    return allocation.empty() ? image::sync_files({path_of_allocation_note(allocation, subject),
                                                   agent::ferry_home()})
                              : Result<>();
  });
}

Result<Fd> open_allocation_note(const std::string& allocation, const std::string& subject) {
  return image::local::in_time([=]() -> Result<Fd> {
    FERRY_TRY(make_private_directories(agent::home::records_directory()));
    return open_file(path_of_allocation_note(allocation, subject), O_RDWR | O_CREAT | O_NONBLOCK);
  });
}

Result<std::string> read_allocation_record(const std::string& allocation,
                                           const std::string& subject) {
  const auto read = [=] {
    return agent::home::read_own_file(path_of_allocation_note(allocation, subject));
  };
  const Result<std::string> text = image::local::in_time(read);
  return text || text.error().error_number != ENOENT ? text : "";
}

std::string read_allocation_note(const std::string& allocation, const std::string& subject) {
  return read_allocation_record(allocation, subject).value_or("");
}

}  // namespace ferry::cli
