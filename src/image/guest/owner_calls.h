// The calls that the owner service repeats outside the user namespace: see owner_requests.h.
#pragma once

#include <sys/types.h>

#include <optional>
#include <span>

#include "image/guest/state.h"
#include "image/keeper/owner_requests.h"

namespace ferry::image {

// Returns as a system call does. Nothing, and errno stays, if the process has no such service.
std::optional<long> ask_owner_service(keeper::OwnerRequest request, std::optional<Location> file,
                                      std::span<const char> data = {}, std::span<char> room = {});

// Root's ranks may ask this too. It changes errno.
keeper::OwnerReply ask_about_process(keeper::OwnerRequest request, std::span<const char> data = {},
                                     std::span<char> room = {}, int file = -1);

// Replaces the overflow ids in what the kernel's stat has given. The id and time are from that too.
void correct_owners(Location file, FileId id, Duration changed, uid_t& user, gid_t& group);

// `result` is that of a chown, which is repeated if the namespace could not name the group.
int finish_chown(int result, Location file, uid_t user, gid_t group);

// These, too, get the result of the call within the namespace.
int finish_getgroups(long shown, int count, gid_t* groups);
ssize_t finish_getxattr(ssize_t size, Location file, const char* name, void* value, size_t room);
int finish_setxattr(int result, Location file, const char* name, const void* value, size_t size,
                    int flags);

}  // namespace ferry::image
