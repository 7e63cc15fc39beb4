/* A PKCS#11 module that adds the faults of physical tokens to SoftHSM.
 *
 * A fault is on while a file of its name exists in the directory FAULTY_TOKEN_DIRECTORY. The file `calls`
 * there gets a line for each event. Like a module that uses OpenSSL, it crashes if a call or a thread's
 * destructor runs after its exit handler.
 */
#include <dlfcn.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

typedef unsigned long ulong;
typedef ulong (*function_t)(ulong, ulong, ulong, ulong, ulong);
struct function_list {
    char version[2];
    function_t table[68];
};

#define ARGUMENTS ulong a, ulong b, ulong c, ulong d, ulong e
#define FORWARD(index) softhsm->table[index](a, b, c, d, e)
#define TOKEN_FLAGS_INDEX 12

static struct function_list *softhsm, proxy;
static pthread_key_t thread_key;
static atomic_int has_exited, open_session_count, needs_finalize;

static const char *build_path(const char *name) {
    static _Thread_local char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("FAULTY_TOKEN_DIRECTORY"), name);
    return path;
}

static int has_fault(const char *name) { return access(build_path(name), F_OK) == 0; }

static void log_event(const char *name) {
    FILE *file = fopen(build_path("calls"), "a");
    fprintf(file, "%s %d\n", name, getpid());
    fclose(file);
}

static void apply_delay(int milliseconds) {
    usleep(1000 * milliseconds);
    if (has_exited) abort();
}

static void hang_on_fault(const char *name) {
    if (!has_fault(name)) return;
    log_event(name);
    for (;;) apply_delay(50);
}

static void destroy_thread_value(void *value) { apply_delay(100); }

static void handle_exit(void) {
    has_exited = 1;
    usleep(300000);
}

static ulong initialize_module(ARGUMENTS) {
    log_event("initialize");
    pthread_setspecific(thread_key, &proxy);
    return FORWARD(0);
}

static ulong finalize_module(ARGUMENTS) {
    needs_finalize = open_session_count = 0;
    return FORWARD(1);
}

static int is_removed(void) { return needs_finalize |= has_fault("removed"); }

static ulong get_token_info(ARGUMENTS) {
    if (is_removed()) return 0x32; /* CKR_DEVICE_REMOVED */
    ulong result = FORWARD(6);
    if (has_fault("final_try")) ((ulong *)b)[TOKEN_FLAGS_INDEX] |= 0x20000;
    return result;
}

static ulong open_session(ARGUMENTS) {
    if (++open_session_count <= 2 || !has_fault("two_sessions")) return FORWARD(12);
    open_session_count--;
    log_event("session_refused");
    return 0xb1; /* CKR_SESSION_COUNT */
}

static ulong close_session(ARGUMENTS) {
    open_session_count--;
    return FORWARD(13);
}

static ulong log_in_user(ARGUMENTS) {
    log_event("login");
    hang_on_fault("hung_login");
    if (has_fault("slow")) apply_delay(500);
    return FORWARD(18);
}

static ulong sign_message(ARGUMENTS) {
    if (is_removed()) return 0x32;
    hang_on_fault("hung_signature");
    if (has_fault("slow")) apply_delay(50);
    return FORWARD(43);
}

ulong C_GetFunctionList(struct function_list **list) {
    if (!softhsm) {
        void *library = dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW | RTLD_DEEPBIND);
        ((ulong(*)(struct function_list **))dlsym(library, "C_GetFunctionList"))(&softhsm);
        proxy = *softhsm;
        proxy.version[0] = 2;
        proxy.table[0] = initialize_module;
        proxy.table[1] = finalize_module;
        proxy.table[6] = get_token_info;
        proxy.table[12] = open_session;
        proxy.table[13] = close_session;
        proxy.table[18] = log_in_user;
        proxy.table[43] = sign_message;
        pthread_key_create(&thread_key, destroy_thread_value);
        atexit(handle_exit);
    }
    *list = &proxy;
    return 0;
}
