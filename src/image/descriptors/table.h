// The whole table of descriptors: reading it, and building it again.
#pragma once

#include "image/descriptors/descriptor.h"
#include "image/descriptors/open_files.h"
#include "image/descriptors/pipes.h"
#include "image/descriptors/sockets.h"
#include "image/files/file_restorer.h"
#include "image/files/file_table.h"
#include "image/process_tree.h"
#include "image/trace/fd_passer.h"

namespace ferry::image {

// For a descriptor's link in /proc, and its target. Such a queue passes for a regular file.
bool is_message_queue(const std::string& link, std::string_view name);

using ClaimDescriptor = std::function<Result<Claim>(FdInfo&)>;

// The caller keeps `pidfd` open for as long as it uses the result. `claim` is asked about all but
// the external ones.
Result<std::vector<FdInfo>> list_descriptors(const TreeMember& member, int pidfd,
                                             const std::vector<int>& numbers,
                                             const std::vector<ExternalFdMark>& external_fds,
                                             bool frozen, const ClaimDescriptor& claim = {});

// Those of the process `pid` among `all` the tree's, which are in the order of the image. An error
// names one that cannot move. Unless the tree is `frozen`, pipes and sockets are not looked into.
Result<std::vector<Descriptor>> inspect_descriptors(int pid, const std::vector<FdInfo>& all,
                                                    const std::vector<ExternalFdMark>& external_fds,
                                                    FileTable& files, bool frozen);

// What the descriptors of several processes may lead to. It holds both ends of each pipe, so it
// must be dropped before they run.
struct TreeDescriptors {
  std::vector<Descriptor> all;
  std::map<std::int32_t, int> host_pids;  // by the pids that the rank sees
  PipeMaker pipes;
  SocketMaker sockets;
  std::map<std::pair<int, int>, Fd> opened_external_fds;  // by their numbers and flags
  OpenFiles open_files;
};

struct DescriptorSources {
  const std::vector<ExternalFd>& external_fds;
  const FileRestorer& files;
  TreeDescriptors& tree;
  Duration elapsed;  // since the freeze
  AcceptedLosses accepted;
};

// Restores everything but the locks. `fd_passer` must already have moved its own descriptor out of
// the way, and cannot be used afterwards.
Result<> restore_descriptors(Tracee& restore_target, std::int32_t own_pid,
                             const std::vector<Descriptor>& descriptors,
                             const DescriptorSources& sources, FdPasser& fd_passer);

// An error names a difference between the table of the process `pid` and the frozen one.
Result<> compare_descriptors(int pid, const std::vector<Descriptor>& frozen,
                             const DescriptorSources& sources);

}  // namespace ferry::image
