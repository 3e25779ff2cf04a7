// SPDX-License-Identifier: GPL-3.0-or-later
// Copyright the Hawser developers.
//
// Samba's module for a share on Hawser's mount. It goes last in `vfs objects`.
//
// Bytes and names go through the mount, as for any program. This tells the node what the mount cannot: who opens a file and how,
// whether a handle was closed or dropped, and which file a rename or delete is meant for. It decides nothing.
// In turn it passes on to clients what other nodes and sites have changed.
// Each request is answered before Samba goes on, so the node has it before the calls that it explains.
// crates/fs/src/samba/wire.rs defines the messages.

#include "includes.h"
#include "smbd/smbd.h"
#include "smbd/globals.h"
#include "auth.h"
#include "messages.h"
#include "lib/tsocket/tsocket.h"
#include "lib/util/tevent_unix.h"
#include "librpc/gen_ndr/notify.h"
#if SMB_VFS_INTERFACE_VERSION >= 50
#include "smbd/smbXsrv_session.h"
#endif
#include <endian.h>
#include <sys/un.h>
#include <sys/xattr.h>

#define PROTOCOL 2
// Installing a release restarts no node, so the module also speaks the protocol of the release before.
#define OLDEST_PROTOCOL 1
// The first with READS and FLUSHES. A node that lacks them saves each write to a stream at once.
#define PROTOCOL_OF_STREAMS 2
// The hooks that must come before `streams_xattr`, which passes on no stream's read, flush, close or delete.
#define ABOVE_STREAMS "hawser_streams"
// The mount gives the node's data directory as this attribute. The socket is in there.
#define HOME_XATTR "system.hawser.samba"
#define SOCKET_NAME "samba.sock"
#define MAX_TEXT_BYTES 1024
#define ASK_AGAIN_US 20000
#define REDIAL_US 100000
// Then the client's requests have their turn.
#define NEWS_AT_ONCE 256
#define NEWS_PAUSE_US 1000

enum verb { HELLO = 1, OPEN, OPENED, CLOSED, DROPPED, GONE, MEANS, SPELL, ACTS, SEEKS, NEWS, FLUSHES };
enum answer { YES, NO, LATER, UNKNOWN, HAS_NEWS, NO_NODE };
// Flags of OPEN.
enum { OVERWRITES = 1, MAY_CREATE = 2, MUST_CREATE = 4 };
// The flag of CLOSED and DROPPED.
enum { DELETES = 1 };
// The flag of ACTS.
enum { READS = 1 };

struct request {
    uint8_t verb, flags;
    uint16_t text_bytes;
    uint32_t user;
    uint64_t handle, file;
    uint32_t access, share;
};

struct reply {
    uint16_t answer, text_bytes;
};

struct news {
    uint64_t handle;
    uint32_t action, filter;
    char name[MAX_TEXT_BYTES];
};

// An open that the node has yet to allow or refuse. It goes with its SMB request.
struct deferral {
    struct deferral *prev, *next;
    struct link *link;
    struct smbd_smb2_request *owner;
    uint64_t mid, handle;
};

// One for each connection to the share.
struct link {
    vfs_handle_struct *vfs;
    connection_struct *share;
    int socket;
    uint8_t protocol;
    // Waits for the node to go, or for the moment to try it again.
    void *event;
    struct tevent_timer *news_timer;
    struct tevent_immediate *search_end;
    // Handles below `first_handle` were opened on a node that has gone.
    uint64_t first_handle, next_handle;
    struct deferral *deferrals;
    // More than one if Samba makes an open of its own in the course of a client's.
    int opens_under_way;
};

// One for each of the client's handles.
struct held {
    struct link *link;
    uint64_t handle;
    // It is on a stream, which the node could not save as the close began.
    bool has_failed;
    // Samba is closing it unasked, and what it has written may have been set aside.
    bool is_dropped;
    // It was opened with FILE_WRITE_THROUGH, which `streams_xattr` ignores.
    bool writes_through;
};

// For whom this process has last spoken. It may have several users, and becomes root for any of them.
static const struct link *last_link;
static uid_t last_user;

static bool is_administrator_closing;

static void redial_soon(struct link *link);
static void fetch_news_soon(struct link *link);

static struct link *link_of(vfs_handle_struct *vfs) { return vfs->data; }

static uid_t user_of(const struct link *link) { return link->share->session_info->unix_token->uid; }

static void hang_up(struct link *link)
{
    TALLOC_FREE(link->event);
    if (link->socket >= 0) close(link->socket);
    link->socket = -1;
    link->first_handle = link->next_handle;
    if (last_link == link) last_link = NULL;
}

static bool send_all(int socket, const void *bytes, size_t size)
{
    for (const char *rest = bytes; size > 0;) {
        ssize_t sent = send(socket, rest, size, MSG_NOSIGNAL);
        if (sent < 0 && errno != EINTR) return false;
        if (sent > 0) rest += sent, size -= sent;
    }
    return true;
}

static bool receive_all(int socket, void *bytes, size_t size)
{
    for (char *rest = bytes; size > 0;) {
        ssize_t received = recv(socket, rest, size, 0);
        if (received == 0 || (received < 0 && errno != EINTR)) return false;
        if (received > 0) rest += received, size -= received;
    }
    return true;
}

// `said`, if it is given, gets the text that comes with the answer, and a zero. `errno` stays as it is.
static enum answer ask_for(struct link *link, struct request it, const char *text, void *said, size_t room)
{
    // First, since a link that is being freed has no user any more.
    if (link->socket < 0 || (it.handle && it.handle < link->first_handle)) return NO_NODE;
    if (link->protocol < PROTOCOL_OF_STREAMS && (it.verb == FLUSHES || (it.verb == ACTS && it.flags == READS))) return YES;
    size_t text_bytes = text ? strnlen(text, MAX_TEXT_BYTES) : 0;
    struct { struct request head; char text[MAX_TEXT_BYTES]; } message = {.head = {
        it.verb, it.flags, htole16(text_bytes), htole32(user_of(link)), htole64(it.handle), htole64(it.file),
        htole32(it.access), htole32(it.share)}};
    struct reply reply = {0};
    int saved_errno = errno;
    if (text) memcpy(message.text, text, text_bytes);
    bool is_answered = send_all(link->socket, &message, sizeof message.head + text_bytes);
    while (is_answered && (is_answered = receive_all(link->socket, &reply, sizeof reply)) && le16toh(reply.answer) == HAS_NEWS)
        fetch_news_soon(link);
    size_t said_bytes = le16toh(reply.text_bytes);
    is_answered = is_answered && le16toh(reply.answer) < HAS_NEWS
        && (said ? said_bytes < room && receive_all(link->socket, said, said_bytes) : said_bytes == 0);
    if (!is_answered) redial_soon(link);
    errno = saved_errno;
    if (!is_answered) return NO_NODE;
    if (said) ((char *)said)[said_bytes] = 0;
    last_link = link, last_user = user_of(link);
    return le16toh(reply.answer);
}

static enum answer ask(struct link *link, struct request it, const char *text) { return ask_for(link, it, text, NULL, 0); }

static void pass_on(struct link *link, const struct news *news)
{
    struct notify_event event = {.action = le32toh(news->action), .path = news->name};
    for (files_struct *fsp = link->share->sconn->files; fsp; fsp = fsp->next) {
        struct held *held = fsp->notify ? VFS_FETCH_FSP_EXTENSION(link->vfs, fsp) : NULL;
        if (!held || held->handle != le64toh(news->handle)) continue;
        // Samba keeps this type to itself. It begins with the filter that the client has given.
        if (*(const uint32_t *)fsp->notify & le32toh(news->filter)) notify_callback(link->share->sconn, fsp, timespec_current(), &event);
        return;
    }
}

static void on_news(struct tevent_context *events, struct tevent_timer *timer, struct timeval now, void *data)
{
    struct link *link = data;
    link->news_timer = NULL;
    for (int count = 0; count < NEWS_AT_ONCE; count++) {
        struct news news = {0};
        if (ask_for(link, (struct request){.verb = NEWS}, NULL, &news, sizeof news) != YES) return;
        pass_on(link, &news);
    }
    fetch_news_soon(link);
}

// Not at once, since Samba may be in the middle of anything.
static void fetch_news_soon(struct link *link)
{
    if (link->news_timer) return;
    link->news_timer = tevent_add_timer(link->share->sconn->ev_ctx, link, timeval_current_ofs(0, NEWS_PAUSE_US), on_news, link);
}

// Only root may. A path in a socket's address is short, so this goes by way of a descriptor.
static int connect_to_node(const char *mount)
{
    char home[PATH_MAX] = {0};
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    int dir = getxattr(mount, HOME_XATTR, home, sizeof home - 1) > 0 ? open(home, O_PATH | O_DIRECTORY | O_CLOEXEC) : -1;
    if (dir < 0) return -1;
    snprintf(address.sun_path, sizeof address.sun_path, "/proc/self/fd/%d/" SOCKET_NAME, dir);
    int node = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (node >= 0 && connect(node, (struct sockaddr *)&address, sizeof address) != 0) close(node), node = -1;
    close(dir);
    return node;
}

// The node has news, or has gone.
static void on_unasked(struct tevent_context *events, struct tevent_fd *event, uint16_t flags, void *data)
{
    struct link *link = data;
    struct reply reply;
    ssize_t received = recv(link->socket, &reply, sizeof reply, MSG_DONTWAIT);
    if (received == sizeof reply && le16toh(reply.answer) == HAS_NEWS) fetch_news_soon(link);
    else if (received >= 0 || (errno != EAGAIN && errno != EINTR)) redial_soon(link);
}

static bool greet(struct link *link)
{
    struct smbd_server_connection *server = link->share->sconn;
    struct GUID machine = server->client ? server->client->global->client_guid : (struct GUID){0};
    struct request hello = {.verb = HELLO, .flags = link->protocol};
    uint64_t halves[2];
    memcpy(halves, &machine, sizeof halves);
    hello.file = halves[0] ^ halves[1];
    become_root();
    link->socket = connect_to_node(link->share->connectpath);
    unbecome_root();
    char *address = server->remote_address ? tsocket_address_inet_addr_string(server->remote_address, link) : NULL;
    bool is_welcome = ask(link, hello, address) == YES;
    talloc_free(address);
    if (is_welcome) link->event = tevent_add_fd(server->ev_ctx, link, link->socket, TEVENT_FD_READ, on_unasked, link);
    return is_welcome && link->event;
}

// A node hangs up on a greeting in a protocol that it does not know.
static bool dial(struct link *link)
{
    for (link->protocol = PROTOCOL; !greet(link); link->protocol--) {
        hang_up(link);
        if (link->protocol == OLDEST_PROTOCOL) return false;
    }
    return true;
}

static void on_redial(struct tevent_context *events, struct tevent_timer *timer, struct timeval now, void *data)
{
    struct link *link = data;
    link->event = NULL;
    // Samba stands in the old mount, and changes its directory only if it takes that for another.
    if (dial(link)) SAFE_FREE(LastDir);
    else redial_soon(link);
}

static void redial_soon(struct link *link)
{
    hang_up(link);
    link->event = tevent_add_timer(link->share->sconn->ev_ctx, link, timeval_current_ofs(0, REDIAL_US), on_redial, link);
}

static int free_link(struct link *link)
{
    hang_up(link);
    while (link->deferrals) talloc_free(link->deferrals);
    return 0;
}

static void on_order_to_close(struct messaging_context *messages, void *server, uint32_t type, struct server_id from, DATA_BLOB *order)
{
    is_administrator_closing = true;
    msg_close_file(messages, server, type, from, order);
    is_administrator_closing = false;
}

static int hawser_connect(vfs_handle_struct *vfs, const char *service, const char *user)
{
    struct link *link = talloc(vfs, struct link);
    if (!link) return -1;
    *link = (struct link){.vfs = vfs, .share = vfs->conn, .socket = -1, .search_end = tevent_create_immediate(link), .next_handle = 1};
    if (!link->search_end) return -1;
    talloc_set_destructor(link, free_link);
    vfs->data = link;
    // This puts them first among the share's modules, so that no setting can leave them out.
    if (!vfs_init_custom(vfs->conn, ABOVE_STREAMS)) return -1;
    vfs->conn->vfs_handles->data = link;
    // This takes the place of Samba's own handler.
    struct smbd_server_connection *server = vfs->conn->sconn;
    if (server->client) messaging_register(server->msg_ctx, server, MSG_SMB_CLOSE_FILE, on_order_to_close);
    if (dial(link)) return SMB_VFS_NEXT_CONNECT(vfs, service, user);
    DBG_ERR("no Hawser node that knows this module answers for %s. See `hawser status` and the node's log\n", vfs->conn->connectpath);
    hang_up(link);
    errno = EIO;
    return -1;
}

static void tell(struct link *link, enum verb verb, uint64_t handle)
{
    if (handle) ask(link, (struct request){.verb = verb, .handle = handle}, NULL);
}

static int free_deferral(struct deferral *deferral)
{
    DLIST_REMOVE(deferral->link->deferrals, deferral);
    tell(deferral->link, GONE, deferral->handle);
    return 0;
}

static void on_deferred(struct tevent_context *events, struct tevent_timer *timer, struct timeval now, void *data)
{
    struct deferral *deferral = data;
    schedule_deferred_open_message_smb(deferral->owner->xconn, deferral->mid);
}

// Has Samba serve the client's other requests, and then begin this one again.
static bool defer(struct link *link, struct smb_request *request, uint64_t handle)
{
    struct deferral *deferral = request && request->smb2req ? talloc(request->smb2req, struct deferral) : NULL;
    if (!deferral) return false;
    *deferral = (struct deferral){.link = link, .owner = request->smb2req, .mid = request->mid, .handle = handle};
    // Samba keeps this type to itself. Zeros say that the open may be cancelled.
    struct deferred_open_record *record = talloc_zero_size(deferral, 256);
    if (!record || !tevent_add_timer(request->sconn->ev_ctx, deferral, timeval_current_ofs(0, ASK_AGAIN_US), on_deferred, deferral)
        || !push_deferred_open_message_smb(request, timeval_zero(), (struct file_id){0}, record)) {
        talloc_free(deferral);
        return false;
    }
    DLIST_ADD(link->deferrals, deferral);
    talloc_set_destructor(deferral, free_deferral);
    return true;
}

// A new number, unless the request has been deferred with one.
static uint64_t handle_for(struct link *link, struct smb_request *request)
{
    for (struct deferral *deferral = request ? link->deferrals : NULL; deferral; deferral = deferral->next) {
        if (deferral->owner != request->smb2req) continue;
        uint64_t handle = deferral->handle;
        deferral->handle = 0;
        talloc_free(deferral);
        remove_deferred_open_message_smb(request->xconn, request->mid);
        return handle;
    }
    return link->next_handle++;
}

// The number of the file, which for a stream is the one that has it. It is 0 if there is none yet.
static uint64_t file_named(connection_struct *share, const struct smb_filename *name)
{
    struct smb_filename base = {.base_name = name->base_name, .flags = name->flags, .twrp = name->twrp};
    if (!name->stream_name) return VALID_STAT(name->st) ? name->st.st_ex_ino : 0;
    return SMB_VFS_STAT(share, &base) == 0 ? base.st.st_ex_ino : 0;
}

static void forget(void *data)
{
    struct held *held = data;
    tell(held->link, GONE, held->handle);
}

static NTSTATUS status_of(enum answer refusal) { return refusal == NO ? NT_STATUS_SHARING_VIOLATION : NT_STATUS_UNEXPECTED_IO_ERROR; }

static NTSTATUS hawser_create(vfs_handle_struct *vfs, struct smb_request *request, files_struct *dir, struct smb_filename *name,
    uint32_t access, uint32_t share, uint32_t disposition, uint32_t options, uint32_t attributes, uint32_t oplock,
    const struct smb2_lease *lease, uint64_t allocation, uint32_t private_flags, struct security_descriptor *rights,
    struct ea_list *eas, files_struct **result, int *action, const struct smb2_create_blobs *in, struct smb2_create_blobs *out)
{
    struct link *link = link_of(vfs);
    bool overwrites = disposition == FILE_SUPERSEDE || disposition == FILE_OVERWRITE || disposition == FILE_OVERWRITE_IF;
    uint8_t creates = disposition == FILE_OPEN ? 0 : MAY_CREATE | (disposition == FILE_CREATE ? MUST_CREATE : 0);
    struct request it = {.verb = OPEN, .flags = (overwrites ? OVERWRITES : 0) | creates,
                         .handle = handle_for(link, request), .access = access, .share = share};
    // Making a name fails if a file has it, whoever has that open.
    it.file = disposition == FILE_CREATE && !name->stream_name ? 0 : file_named(vfs->conn, name);
    enum answer answer;
    while ((answer = ask(link, it, name->stream_name)) == LATER) {
        if (defer(link, request, it.handle)) return NT_STATUS_SHARING_VIOLATION;
        usleep(ASK_AGAIN_US);
    }
    if (answer != YES) return status_of(answer);

    link->opens_under_way++;
    NTSTATUS status = SMB_VFS_NEXT_CREATE_FILE(vfs, request, dir, name, access, share, disposition, options, attributes, oplock,
                                               lease, allocation, private_flags, rights, eas, result, action, in, out);
    link->opens_under_way--;
    if (!NT_STATUS_IS_OK(status)) {
        tell(link, GONE, it.handle);
        return status;
    }
    files_struct *fsp = *result;
    struct held *held = VFS_ADD_FSP_EXTENSION(vfs, fsp, struct held, forget);
    if (!held) smb_panic("hawser: out of memory");
    *held = (struct held){.link = link, .handle = it.handle, .writes_through = options & FILE_WRITE_THROUGH};
    // This brings the close to `hawser_sharemode`. The setting `kernel share modes` would too, but not for streams.
    fsp->fsp_flags.kernel_share_modes_taken = !fsp->fsp_flags.is_directory;
    // Only now is it known which file has the name, and what "as much access as is allowed" has come to.
    it.verb = OPENED, it.flags = 0, it.access = fsp->access_mask;
    it.file = (fsp->base_fsp ? fsp->base_fsp : fsp)->fsp_name->st.st_ex_ino;
    if ((answer = ask(link, it, NULL)) == YES) return status;
    // The client has never had this handle, so its end neither finishes nor deletes anything.
    tell(link, DROPPED, it.handle);
    fsp->fsp_flags.initial_delete_on_close = false;
    close_file_free(request, result, ERROR_CLOSE);
    return status_of(answer);
}

// No hook is told why a file is closed. Samba does it unasked in three cases, and marks each first: the connection to the share ends,
// the session ends, or an administrator closes the file. Each new release's callers of `close_file_free` must be checked for a fourth.
static bool is_close_asked(const files_struct *fsp)
{
    const struct smbXsrv_tcon *share = fsp->conn->tcon;
    struct smbXsrv_session *session;
    if (is_administrator_closing || !share || !share->table) return false;
    return NT_STATUS_IS_OK(get_valid_smbXsrv_session(fsp->conn->sconn->client, fsp->vuid, &session)) && session->table;
}

static bool writes_stream(const files_struct *fsp) { return fsp->base_fsp && fsp->fsp_flags.can_write; }

// Samba calls this early in a close: after `delete_all_streams`, but before it deletes, unlocks, dates the file, or closes the descriptor.
static int hawser_sharemode(vfs_handle_struct *vfs, files_struct *fsp, uint32_t share, uint32_t access)
{
    struct held *held = VFS_FETCH_FSP_EXTENSION(link_of(vfs)->vfs, fsp);
    if (!held || share || access) return 0;
    uint8_t flags = fsp->fsp_flags.delete_on_close || fsp->fsp_flags.initial_delete_on_close ? DELETES : 0;
    held->is_dropped = !is_close_asked(fsp);
    struct request it = {.verb = held->is_dropped ? DROPPED : CLOSED, .flags = flags, .handle = held->handle};
    held->has_failed = ask(held->link, it, NULL) != YES && writes_stream(fsp);
    return 0;
}

// Samba passes the path that it remembers, but with it the handle that the client has asked through.
static bool says_what_is_meant(vfs_handle_struct *vfs, const struct smb_filename *name)
{
    // A name that is to be renamed may have only a copy of the handle's `stat`.
    struct request it = {.verb = MEANS, .file = name->fsp ? name->fsp->file_id.inode : VALID_STAT(name->st) ? name->st.st_ex_ino : 0};
    if (ask(link_of(vfs), it, NULL) == YES) return true;
    errno = EIO;
    return false;
}

static int hawser_unlink(vfs_handle_struct *vfs, files_struct *dir, const struct smb_filename *name, int flags)
{
    return says_what_is_meant(vfs, name) ? SMB_VFS_NEXT_UNLINKAT(vfs, dir, name, flags) : -1;
}

// Before it deletes a file or a directory, Samba removes the streams of whatever has that path, through no client's handle.
// They go with the delete instead, if that takes effect, and come back with it if it is undone.
static int unlink_stream(vfs_handle_struct *vfs, files_struct *dir, const struct smb_filename *name, int flags)
{
    bool is_asked_for = (name->fsp && name->fsp->fsp_flags.is_fsa) || link_of(vfs)->opens_under_way > 0;
    return is_named_stream(name) && !is_asked_for ? 0 : SMB_VFS_NEXT_UNLINKAT(vfs, dir, name, flags);
}

// Samba looks at a rename's target twice, and the second look would leave what the first has found, even if that has gone.
static int hawser_stat(vfs_handle_struct *vfs, struct smb_filename *name)
{
    int result = SMB_VFS_NEXT_STAT(vfs, name);
    if (result != 0 && !name->fsp) SET_STAT_INVALID(name->st);
    return result;
}

// No hook is told whether the client allows a rename to replace a file. Samba has checked that only if it has seen one,
// so any other rename must not replace what has come since.
#if SMB_VFS_INTERFACE_VERSION >= 50
static int hawser_rename(vfs_handle_struct *vfs, files_struct *from_dir, const struct smb_filename *from, files_struct *to_dir,
                         const struct smb_filename *to, const struct vfs_rename_how *how)
{
    struct vfs_rename_how checked = *how;
    if (!VALID_STAT(to->st)) checked.flags |= VFS_RENAME_HOW_NO_REPLACE;
    return says_what_is_meant(vfs, from) ? SMB_VFS_NEXT_RENAMEAT(vfs, from_dir, from, to_dir, to, &checked) : -1;
}
#else
static int hawser_rename(vfs_handle_struct *vfs, files_struct *from_dir, const struct smb_filename *from, files_struct *to_dir,
                         const struct smb_filename *to)
{
    if (!says_what_is_meant(vfs, from)) return -1;
    if (VALID_STAT(to->st)) return SMB_VFS_NEXT_RENAMEAT(vfs, from_dir, from, to_dir, to);
    return renameat2(fsp_get_pathref_fd(from_dir), from->base_name, fsp_get_pathref_fd(to_dir), to->base_name, RENAME_NOREPLACE);
}
#endif

// Any request ends it.
static void on_search_end(struct tevent_context *events, struct tevent_immediate *event, void *link)
{
    ask(link, (struct request){.verb = ACTS}, NULL);
}

// After a lookup has missed, Samba would otherwise read the whole directory for another spelling.
static NTSTATUS hawser_spell(vfs_handle_struct *vfs, files_struct *dir, const char *name, TALLOC_CTX *memory, char **found)
{
    struct link *link = link_of(vfs);
    char spelling[MAX_TEXT_BYTES];
    struct stat found_dir;
    // The descriptor may be AT_FDCWD.
    if (fstatat(fsp_get_pathref_fd(dir), "", &found_dir, AT_EMPTY_PATH) != 0) return map_nt_error_from_unix(errno);
    enum answer answer = ask_for(link, (struct request){.verb = SPELL, .file = found_dir.st_ino}, name, spelling, sizeof spelling);
    if (answer == NO) return NT_STATUS_OBJECT_NAME_NOT_FOUND;
    if (answer == UNKNOWN) return NT_STATUS_NOT_SUPPORTED;
    if (answer != YES) return status_of(answer);
    // A search keeps only names that match but for case. So one in another Unicode form goes by the name that was typed, until the search is answered.
    bool goes_as_typed = dir->dptr && !strequal(name, spelling);
    if (goes_as_typed) {
        ask(link, (struct request){.verb = SEEKS, .file = found_dir.st_ino}, name);
        tevent_schedule_immediate(link->search_end, link->share->sconn->ev_ctx, on_search_end, link);
    }
    *found = talloc_strdup(memory, goes_as_typed ? name : spelling);
    return *found ? NT_STATUS_OK : NT_STATUS_NO_MEMORY;
}

// Before a change that Samba may make as root.
static void say_who_acts(vfs_handle_struct *vfs)
{
    struct link *link = link_of(vfs);
    if (last_link != link || last_user != user_of(link)) ask(link, (struct request){.verb = ACTS}, NULL);
}

static int hawser_chmod(vfs_handle_struct *vfs, files_struct *fsp, mode_t mode)
{
    say_who_acts(vfs);
    return SMB_VFS_NEXT_FCHMOD(vfs, fsp, mode);
}

static int hawser_chown(vfs_handle_struct *vfs, files_struct *fsp, uid_t uid, gid_t gid)
{
    say_who_acts(vfs);
    return SMB_VFS_NEXT_FCHOWN(vfs, fsp, uid, gid);
}

static int hawser_set_times(vfs_handle_struct *vfs, files_struct *fsp, struct smb_file_time *times)
{
    // The date is that of the dropped writes, and the descriptor may stand for the old version by now.
    const struct held *held = VFS_FETCH_FSP_EXTENSION(vfs, fsp);
    if (held && held->is_dropped) return 0;
    say_who_acts(vfs);
    return SMB_VFS_NEXT_FNTIMES(vfs, fsp, times);
}

static int hawser_set_list(vfs_handle_struct *vfs, files_struct *fsp, SMB_ACL_TYPE_T type, SMB_ACL_T list)
{
    say_who_acts(vfs);
    return SMB_VFS_NEXT_SYS_ACL_SET_FD(vfs, fsp, type, list);
}

// A write to a stream comes here with a handle on its file, which Samba keeps for that one handle of the client's.
static int hawser_set_xattr(vfs_handle_struct *vfs, files_struct *fsp, const char *name, const void *value, size_t size, int flags)
{
    const struct held *held = VFS_FETCH_FSP_EXTENSION(vfs, fsp->stream_fsp ? fsp->stream_fsp : fsp);
    if (held) tell(held->link, ACTS, held->handle);
    else say_who_acts(vfs);
    int result = SMB_VFS_NEXT_FSETXATTR(vfs, fsp, name, value, size, flags);
    if (result != 0 || !held || !held->writes_through || !fsp->stream_fsp) return result;
    if (ask(held->link, (struct request){.verb = FLUSHES, .handle = held->handle}, NULL) == YES) return 0;
    errno = EIO;
    return -1;
}

static int hawser_remove_xattr(vfs_handle_struct *vfs, files_struct *fsp, const char *name)
{
    say_who_acts(vfs);
    return SMB_VFS_NEXT_FREMOVEXATTR(vfs, fsp, name);
}

// Samba takes a module's `fsync_recv_fn` only together with this.
static struct tevent_req *hawser_flush(vfs_handle_struct *vfs, TALLOC_CTX *memory, struct tevent_context *events, files_struct *fsp)
{
    return SMB_VFS_NEXT_FSYNC_SEND(memory, events, vfs, fsp);
}

// `streams_xattr`, above this module, looks for a failure's cause in `errno`, and never answers the client if that is 0.
static int hawser_flushed(struct tevent_req *request, struct vfs_aio_state *state)
{
    int result = SMB_VFS_FSYNC_RECV(request, state);
    if (result) errno = state->error;
    return result;
}

static struct tevent_req *flush_stream(vfs_handle_struct *vfs, TALLOC_CTX *memory, struct tevent_context *events, files_struct *fsp)
{
    struct held *held = writes_stream(fsp) ? VFS_FETCH_FSP_EXTENSION(link_of(vfs)->vfs, fsp) : NULL;
    if (!held || ask(held->link, (struct request){.verb = FLUSHES, .handle = held->handle}, NULL) == YES)
        return SMB_VFS_NEXT_FSYNC_SEND(memory, events, vfs, fsp);
    int *no_state;
    struct tevent_req *refusal = tevent_req_create(memory, &no_state, int);
    if (!refusal) return NULL;
    tevent_req_error(refusal, EIO);
    return tevent_req_post(refusal, events);
}

static int flushed_stream(struct tevent_req *request, struct vfs_aio_state *state)
{
    return tevent_req_is_unix_error(request, &state->error) ? -1 : SMB_VFS_FSYNC_RECV(request, state);
}

// The mount cannot tell a client's read from the one that Samba makes for each write.
static ssize_t read_stream(vfs_handle_struct *vfs, files_struct *fsp, void *bytes, size_t size, off_t offset)
{
    const struct held *held = fsp->base_fsp && offset == 0 ? VFS_FETCH_FSP_EXTENSION(link_of(vfs)->vfs, fsp) : NULL;
    if (held) ask(held->link, (struct request){.verb = ACTS, .flags = READS, .handle = held->handle, .access = MIN(size, UINT32_MAX)}, NULL);
    return SMB_VFS_NEXT_PREAD(vfs, fsp, bytes, size, offset);
}

static int close_stream(vfs_handle_struct *vfs, files_struct *fsp)
{
    const struct held *held = VFS_FETCH_FSP_EXTENSION(link_of(vfs)->vfs, fsp);
    int result = SMB_VFS_NEXT_CLOSE(vfs, fsp);
    if (!held || !held->has_failed) return result;
    errno = EIO;
    return -1;
}

static const struct vfs_fn_pointers hooks_above_streams = {
    .fsync_send_fn = flush_stream,
    .fsync_recv_fn = flushed_stream,
    .filesystem_sharemode_fn = hawser_sharemode,
    .pread_fn = read_stream,
    .close_fn = close_stream,
    .unlinkat_fn = unlink_stream,
};

static const struct vfs_fn_pointers hooks = {
    .connect_fn = hawser_connect,
    .create_file_fn = hawser_create,
    .unlinkat_fn = hawser_unlink,
    .stat_fn = hawser_stat,
    .renameat_fn = hawser_rename,
    .get_real_filename_at_fn = hawser_spell,
    .fchmod_fn = hawser_chmod,
    .fchown_fn = hawser_chown,
    .fntimes_fn = hawser_set_times,
    .sys_acl_set_fd_fn = hawser_set_list,
    .fsetxattr_fn = hawser_set_xattr,
    .fremovexattr_fn = hawser_remove_xattr,
    .fsync_send_fn = hawser_flush,
    .fsync_recv_fn = hawser_flushed,
};

NTSTATUS samba_init_module(TALLOC_CTX *memory);
NTSTATUS samba_init_module(TALLOC_CTX *memory)
{
    NTSTATUS status = smb_register_vfs(SMB_VFS_INTERFACE_VERSION, ABOVE_STREAMS, &hooks_above_streams);
    return NT_STATUS_IS_OK(status) ? smb_register_vfs(SMB_VFS_INTERFACE_VERSION, "hawser", &hooks) : status;
}
