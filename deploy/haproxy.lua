-- Tells haproxy.cfg which caches listen, passes on only as many dials as each asks for, and closes the
-- connections of one that has died or frozen.
--
-- HAProxy's own checks fail by a timeout, which a balancer that is short of processor time causes too. And
-- it can close a server's connections only for every failure alike, a single dial included. So this keeps a few
-- connections to each cache, which no queue of new dials delays, and measures its silence in the others' answers.

local PERIOD_MS = 250
-- While dials wait for a cache, or it has only just begun to listen, it is asked this often.
local SHORT_PERIOD_MS = 50
local STARTING_MS = 1000
local REDIAL_MS = 25
-- They take turns. On a full link, one alone can lose the same packet for seconds on end.
local PROBES = 3
-- A cache is silent if another has answered in this many periods since it was asked, which takes 2 s.
local PERIODS_OF_ANOTHER = 8
-- While no other answers, its clients have nowhere to go, so it gets 8 s.
local PERIODS_ALONE = 32
-- A cache closes a connection that has shown no certificate after 10 s.
local CONNECTION_LIFETIME_MS = 5000
local TIMEOUT_SECONDS = 12
-- Linux repeats a dial ever more slowly, so a machine that returns is found sooner by a new one.
local REDIAL_TIMEOUT_SECONDS = 1
-- An answer that takes this much longer than the quickest has met a full link, with dials that the cache has yet to see.
local FULL_LINK_MS = 100
local FULL_LINK_DIVISOR = 8

local caches = {}

local function now_ms()
    local now = core.now()
    return now.sec * 1000 + now.usec // 1000
end

-- After a reload, the old process must be able to exit once its last client has left.
local function is_finished()
    local process = core.get_info()
    return process.Stopping == 1 and process.CurrConns == 0
end

-- Lets each of a cache's two servers have `more` connections than now, or as many as haproxy.cfg says if that is nil.
local function allow_dials(cache, more)
    cache.has_queue = false
    for server, most in pairs(cache.limits) do
        local stats = server:get_stats()
        cache.has_queue = cache.has_queue or stats.qcur > 0
        local limit = more and most > 0 and math.max(1, math.min(most, stats.scur + more)) or most
        server:set_maxconn(tostring(limit))
    end
end

local function set_listening(cache, listens)
    if listens and not cache.listens then
        cache.listening_since = now_ms()
        cache.server:set_ready()
    elseif cache.listens and not listens then
        cache.server:set_maint()
    end
    cache.listens = listens
end

-- Returns whether it was answered, and this connection's share of the further dials that the cache wants, if it says.
local function ask(socket)
    local line, share = socket:send("HEAD /livez HTTP/1.1\r\nHost: cache\r\n\r\n"), nil
    while line and line ~= "" do
        line = socket:receive("*l")
        share = share or line and math.tointeger(tonumber(line:lower():match("^tidemark%-more%-dials: (%-?%d+)") or ""))
    end
    return line ~= nil, share
end

local function await_turn(cache)
    local now = now_ms()
    local is_hurried = cache.has_queue or now - cache.listening_since < STARTING_MS
    local period = is_hurried and SHORT_PERIOD_MS or PERIOD_MS
    -- The upper bound holds if the clock is set back.
    cache.last_turn = math.min(math.max(now, cache.last_turn + period), now + PROBES * period)
    core.msleep(cache.last_turn - now)
end

local function start_waiting(cache)
    cache.wait = cache.wait or { periods = 0, periods_of = {} }
end

local function follow_answer(cache, share, took_ms)
    cache.quickest_ms = math.min(cache.quickest_ms or took_ms, took_ms)
    cache.more = share and share * PROBES
    if share and share > 0 and took_ms > cache.quickest_ms + FULL_LINK_MS then
        cache.more = cache.more // FULL_LINK_DIVISOR + 1
    end
    allow_dials(cache, cache.more)
end

local function keep_asking(cache, socket)
    local began, is_first = now_ms(), true
    while math.abs(now_ms() - began) < CONNECTION_LIFETIME_MS or is_first do
        -- The first may lie behind a storm of dials, so its delay says nothing.
        if not is_first then
            await_turn(cache)
            start_waiting(cache)
        end
        local asked = now_ms()
        local has_answered, share = ask(socket)
        cache.wait = nil
        if not has_answered then
            return core.msleep(REDIAL_MS)
        end
        cache.has_answered, cache.is_silent = true, false
        set_listening(cache, true)
        -- At the first answer, the cache may have yet to hear from the other balancers that share it.
        if not (is_first and share) then
            follow_answer(cache, share, math.max(0, now_ms() - asked))
        end
        is_first = false
    end
end

local function probe(cache, is_scout)
    while not is_finished() do
        local socket = (is_scout or cache.listens) and core.tcp()
        if socket then
            socket:settimeout(cache.listens and TIMEOUT_SECONDS or REDIAL_TIMEOUT_SECONDS)
        end
        if socket and socket:connect(cache.server:get_addr()) then
            -- A frozen cache's kernel still accepts connections.
            set_listening(cache, not cache.is_silent)
            socket:settimeout(TIMEOUT_SECONDS)
            keep_asking(cache, socket)
        else
            if socket then
                set_listening(cache, false)
            end
            core.msleep(REDIAL_MS)
        end
        if socket then
            socket:close()
        end
    end
end

-- Counts one more period of waiting.
local function has_waited_too_long(wait)
    wait.periods = wait.periods + 1
    local is_too_long = wait.periods >= PERIODS_ALONE
    for _, other in pairs(caches) do
        if other.has_answered then
            wait.periods_of[other] = (wait.periods_of[other] or 0) + 1
            is_too_long = is_too_long or wait.periods_of[other] >= PERIODS_OF_ANOTHER
        end
    end
    return is_too_long
end

local function close_connections(name, cache)
    core.Warning(name .. " does not answer, so its clients' connections are closed")
    cache.wait, cache.is_silent = nil, true
    set_listening(cache, false)
    for server in pairs(cache.limits) do
        -- Otherwise its clients could return to it before its checks have timed out.
        server:check_force_down()
        server:shut_sess()
    end
end

local function watch_silences()
    while not is_finished() do
        core.msleep(PERIOD_MS)
        for name, cache in pairs(caches) do
            if cache.wait and has_waited_too_long(cache.wait) then
                close_connections(name, cache)
            end
        end
        for _, cache in pairs(caches) do
            cache.has_answered = false
            -- A cache that starts again must not get as many dials at once as it last had connections.
            if not cache.listens then
                allow_dials(cache, cache.more and math.max(cache.more, cache.usual_more))
            elseif cache.more and not cache.has_queue then
                cache.usual_more = cache.more
            end
        end
    end
end

core.register_init(function()
    for name, server in pairs(core.backends.listening.servers) do
        local cache = { server = server, limits = {}, listening_since = 0, last_turn = 0, usual_more = 0 }
        for _, server_name in ipairs({ name, "starting-" .. name }) do
            local carrier = core.backends.caches.servers[server_name]
            cache.limits[carrier] = carrier:get_maxconn()
        end
        caches[name] = cache
        for number = 1, PROBES do
            core.register_task(function() probe(cache, number == 1) end)
        end
    end
    core.register_task(watch_silences)
end)
