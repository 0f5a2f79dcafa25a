openapi: 3.0.3
info:
  title: Classroom gateway
  version: "1"
  description: >-
    Every gateway serves this API. Bodies other than uploaded files and SDP offers are JSON of at most 16 KiB.
    Unknown fields, and unknown or repeated query parameters, are refused.
    Repeating a request after a 503 is safe.
security:
  - admin: []
paths:
  /v1/join:
    post:
      operationId: joinClass
      summary: Exchange a person's token for a ticket and a list of nodes
      security: []
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/JoinRequest"}}}}
      responses:
        "200": {description: Admitted, content: {application/json: {schema: {$ref: "#/components/schemas/JoinReply"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ticket-status:
    post:
      operationId: getTicketStatus
      summary: Tell an outage from the end of a session's ticket, and list the revoked nodes and the current relays
      security: []
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TicketStatusRequest"}}}}
      responses:
        "200": {description: The status, content: {application/json: {schema: {$ref: "#/components/schemas/TicketStatus"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/health:
    get:
      operationId: getHealth
      summary: Read this gateway's own state
      security: []
      responses:
        "200": {description: The gateway admits people, content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}}
        "503":
          description: It has not read the class directory since its start or has no key from jwks_url
          content: {application/json: {schema: {allOf: [$ref: "#/components/schemas/Health", $ref: "#/components/schemas/Error"]}}}
  /v1/tokens:
    post:
      operationId: issueToken
      summary: Issue a token for a role in a class
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}}
      responses:
        "200": {description: Issued, content: {application/json: {schema: {$ref: "#/components/schemas/TokenReply"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes:
    post:
      operationId: createClass
      summary: Create a class, or return the running one with that name. If any setting but region differs, the answer is 409
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CreateClassRequest"}}}}
      responses:
        "200": {description: Running, content: {application/json: {schema: {$ref: "#/components/schemas/Class"}}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listClasses
      summary: List the running classes by name
      parameters:
        - {name: state, in: query, schema: {type: string, enum: [scheduled, waiting, live, away]}}
        - $ref: "#/components/parameters/Course"
        - $ref: "#/components/parameters/ExternalID"
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/Until"
      responses:
        "200": {description: The list, content: {application/json: {schema: {$ref: "#/components/schemas/ClassList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    get:
      operationId: getClassInfo
      summary: Read a class's schedule and state, also after the end. Everyone with a token of the class may call it too
      security: [admin: [], person: []]
      responses:
        "200": {description: At most a second old, content: {application/json: {schema: {$ref: "#/components/schemas/ClassInfo"}}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateClass
      summary: Change the given fields of a class. Null removes one. The answer is 409 if it is too late for a change
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}}
      responses:
        "200": {description: Changed, content: {application/json: {schema: {$ref: "#/components/schemas/Class"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: endClass
      summary: End a class. Its teacher may call it too
      parameters: [$ref: "#/components/parameters/Session"]
      security: [admin: [], person: []]
      responses: &done
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/slides/{slide}:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID", {name: slide, in: path, required: true, schema: {type: integer}}]
    get:
      operationId: getSlideImage
      summary: Read a stored image by its ID, whether or not students have seen it. The class's teacher may call it too
      security: [admin: [], person: []]
      responses:
        "200": {description: The image, content: {"image/*": {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/board.pdf:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    get:
      operationId: getBoardPDF
      parameters: [{name: pages, in: query, description: "shown omits blank pages and those that students never saw, or gets 409 if those are unknown. prepared is the board from before the start, or gets 404 if that had no strokes", schema: {type: string, enum: [all, shown, prepared], default: all}}]
      summary: Read every page with its slide and strokes, also after the end. The class's teacher and moderators may call it too
      security: [admin: [], person: []]
      responses:
        "200": {description: The file, content: {application/pdf: {schema: {type: string, format: binary}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/people/{user}:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/User"]
    get:
      operationId: findPerson
      summary: Look up a person's connections on every core and relay
      responses:
        "200": {description: The result, content: {application/json: {schema: {$ref: "#/components/schemas/PersonStatus"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeStudent
      summary: Disconnect a student for at least a minute
      parameters: [$ref: "#/components/parameters/ClassID"]
      responses: *done
  /v1/classes/{name}/people/{user}/ban:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID", $ref: "#/components/parameters/User"]
    put:
      operationId: banStudent
      summary: Keep a student out of the class
      responses: *done
    delete:
      operationId: unbanStudent
      summary: End a ban or a removal
      responses: *done
  /v1/classes/{name}/pages/{page}/slide:
    parameters:
      - $ref: "#/components/parameters/Name"
      - $ref: "#/components/parameters/ClassID"
      - {name: page, in: path, required: true, schema: {type: integer, minimum: 0, maximum: 1023}}
      - $ref: "#/components/parameters/Session"
      - {name: is_tablet, in: query, schema: {type: boolean}, description: "The session is a tablet's, which only another user's takeover replaces"}
    put:
      operationId: setSlide
      parameters:
        - {name: is_new, in: query, schema: {type: boolean}, description: "The answer is page_taken if the page has another slide, or is blank and was created by a turn or shown or deleted"}
      summary: Store a JPEG, PNG or WebP image of at most 25 MiB under the strokes of a page. The class's teacher may call it too
      description: A deleted page stays out of the board and its PDF until it is shown again
      security: [admin: [], person: []]
      requestBody: {required: true, content: {application/octet-stream: {schema: {type: string, format: binary}}}}
      responses:
        "200": {description: Durable, content: {application/json: {schema: {$ref: "#/components/schemas/Slide"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeSlide
      summary: Remove the slide of a page. The class's teacher may call it too
      security: [admin: [], person: []]
      responses: *done
  /v1/classes/{name}/attendance:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    get:
      operationId: getAttendance
      summary: Read each student's time attended and score, also after the end. The class's teacher and moderators may call it too
      security: [admin: [], person: []]
      responses:
        "200": {description: The report, content: {application/json: {schema: {$ref: "#/components/schemas/Attendance"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteAttendance
      summary: Delete the report, board, slides and recording of an ended class. Without id, the answer is 409 if an earlier class with the name is still stored
      responses: &removed
        "200": {description: Committed, content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/undeletion:
    parameters:
      - $ref: "#/components/parameters/Name"
      - $ref: "#/components/parameters/ClassID"
      - {name: includes_recording, in: query, description: Also revokes the deletion of the recording, schema: {type: boolean}}
    post:
      operationId: revokeDeletion
      summary: Keep the next restore of a backup from deleting the class again. This brings back no data by itself, and needs the role admin
      responses: *done
  /v1/classes/{name}/attendance.csv:
    parameters:
      - $ref: "#/components/parameters/Name"
      - $ref: "#/components/parameters/ClassID"
      - {name: separator, in: query, schema: {type: string, enum: [comma, semicolon], default: comma}}
    get:
      operationId: getAttendanceCSV
      summary: Read the same report as a file for a spreadsheet
      security: [admin: [], person: []]
      responses:
        "200": {description: UTF-8 with a byte order mark, content: {text/csv: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/questions:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    get:
      operationId: getQuestions
      summary: Read the written questions with their replies. A student gets only the own ones, and only after the class's end
      security: [admin: [], person: []]
      responses:
        "200": {description: The questions, content: {application/json: {schema: {$ref: "#/components/schemas/Questions"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/questions.csv:
    parameters:
      - $ref: "#/components/parameters/Name"
      - $ref: "#/components/parameters/ClassID"
      - {name: separator, in: query, schema: {type: string, enum: [comma, semicolon], default: comma}}
    get:
      operationId: getQuestionsCSV
      summary: Read all questions as a file for a spreadsheet
      security: [admin: [], person: []]
      responses:
        "200": {description: UTF-8 with a byte order mark, content: {text/csv: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/encoder:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    get:
      operationId: getEncoder
      summary: Read why the stream of the class's WHIP session does not play
      security: [admin: [], person: []]
      responses:
        "200": {description: The session, content: {application/json: {schema: {$ref: "#/components/schemas/Encoder"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/notes:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    get:
      operationId: listNotes
      summary: List the pages that were shown and are not blank. A banned student gets 403 for all notes
      security: [admin: [], person: []]
      responses:
        "200": {description: The pages, content: {application/json: {schema: {$ref: "#/components/schemas/Notes"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/notes/{page}:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID", {name: page, in: path, required: true, schema: {type: integer}}]
    get:
      operationId: getNotesPage
      summary: Read a page that was shown
      security: [admin: [], person: []]
      responses:
        "200": {description: The page, content: {application/json: {schema: {$ref: "#/components/schemas/NotesPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/notes/{page}/slides/{slide}:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID", {name: page, in: path, required: true, schema: {type: integer}}, {name: slide, in: path, required: true, schema: {type: integer}}]
    get:
      operationId: getNotesSlide
      summary: Read the slide of a page that was shown
      security: [admin: [], person: []]
      responses:
        "200": {description: The image, content: {"image/*": {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/notes.pdf:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    get:
      operationId: getNotesPDF
      summary: Read the shown pages of an ended class
      security: [admin: [], person: []]
      responses:
        "200": {description: The file, content: {application/pdf: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/results/me:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    get:
      operationId: getOwnResults
      summary: Read the quizzes of an ended class, with the answers of the token's student
      security: [admin: [], person: []]
      responses:
        "200": {description: The results, content: {application/json: {schema: {$ref: "#/components/schemas/OwnResults"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/quizzes:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    get:
      operationId: getQuizzes
      summary: Read the prepared quizzes with their answers. Students are refused
      security: [admin: [], person: []]
      responses:
        "200": {description: The list, content: {application/json: {schema: {$ref: "#/components/schemas/PreparedQuizzes"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setQuizzes
      summary: Replace the prepared quizzes
      security: [admin: [], person: []]
      parameters:
        - {name: revision, in: query, description: Refuses the change unless the list has this revision, schema: {type: integer}}
        - {name: unsupported, in: query, description: What to do with GIFT questions of other kinds, schema: {type: string, enum: [refuse, skip]}}
      requestBody: {required: true, description: "A JSON or GIFT file, whatever its content type", content: {"*/*": {}}}
      responses:
        "200": {description: The new list, content: {application/json: {schema: {$ref: "#/components/schemas/PreparedQuizzes"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addQuizzes
      summary: Append the quizzes that the list lacks
      security: [admin: [], person: []]
      parameters:
        - {name: revision, in: query, description: Refuses the change unless the list has this revision, schema: {type: integer}}
        - {name: unsupported, in: query, description: What to do with GIFT questions of other kinds, schema: {type: string, enum: [refuse, skip]}}
      requestBody: {required: true, description: "A JSON or GIFT file, whatever its content type", content: {"*/*": {}}}
      responses:
        "200": {description: The new list, content: {application/json: {schema: {$ref: "#/components/schemas/PreparedQuizzes"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/ranking:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    get:
      operationId: getRanking
      summary: Read the ten best students and the rank of the token's student, also during the class
      security: [admin: [], person: []]
      responses:
        "200": {description: The ranking, content: {application/json: {schema: {$ref: "#/components/schemas/Ranking"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/late-answers:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    get:
      operationId: getLateAnswers
      summary: Read the answers that were committed after their quiz's reveal, and are not scored. Students are refused
      security: [admin: [], person: []]
      responses:
        "200": {description: The late answers, content: {application/json: {schema: {$ref: "#/components/schemas/LateAnswers"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: acceptLateAnswers
      summary: Score one or all late answers to a quiz, until the class is archived. It cannot be undone
      security: [admin: [], person: []]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/LateAnswerAcceptance"}}}}
      responses:
        "200": {description: The answers count, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/log:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID", {name: page, in: query, schema: {type: integer}}]
    get:
      operationId: getLogPage
      summary: Read the events that floor control has committed and stamped, until the class is archived. Only an admin may call it
      responses:
        "200": {description: Up to 512 events, content: {application/json: {schema: {$ref: "#/components/schemas/LogPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/audit:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID", {name: page, in: query, schema: {type: integer}}]
    get:
      operationId: getAuditPage
      summary: Read who created, ended and deleted a class, and who removed, banned and unbanned students
      responses:
        "200": {description: About 1000 records, content: {application/json: {schema: {$ref: "#/components/schemas/AuditPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/courses/{course}:
    parameters: [{name: course, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getCourse
      parameters: [{name: view, in: query, description: Leaves both lists empty, schema: {type: string, enum: [current]}}]
      summary: List the lessons of a course. Everyone with a token of the course may call it too
      security: [admin: [], person: []]
      responses:
        "200": {description: At most two seconds old, content: {application/json: {schema: {$ref: "#/components/schemas/Course"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/courses/{course}/bans:
    parameters: [{name: course, in: path, required: true, schema: {type: string}}]
    get:
      operationId: listCourseBans
      summary: List the students who are banned from a course, the newest ban first
      responses:
        "200": {description: The bans, content: {application/json: {schema: {$ref: "#/components/schemas/CourseBanList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/courses/{course}/bans/{user}:
    parameters: [{name: course, in: path, required: true, schema: {type: string}}, $ref: "#/components/parameters/User"]
    put:
      operationId: banFromCourse
      summary: Keep a student out of every lesson, recording and notes of a course
      responses: *done
    delete:
      operationId: unbanFromCourse
      summary: End a ban from a course, and the student's bans in its running lessons that have cores
      responses: *done
  /v1/classes/{name}/viewer-codes/{code}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - $ref: "#/components/parameters/ClassID"
      - {name: code, in: path, required: true, schema: {type: string}, description: "Ten digits. Spaces and hyphens are ignored"}
    get:
      operationId: resolveViewerCode
      summary: Find the student whose page has shown a viewer code
      responses:
        "200": {description: At least one student, content: {application/json: {schema: {$ref: "#/components/schemas/ViewerCodeOwners"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    parameters: [{name: after, in: query, description: Selects the events after the one with this ID, schema: {type: string}}]
    get:
      operationId: listEvents
      summary: List up to 100 of the events that webhooks report, the oldest first
      responses:
        "200": {description: One page, content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/students/{user}:
    parameters:
      - $ref: "#/components/parameters/User"
      - $ref: "#/components/parameters/Course"
      - {name: before, in: query, description: The previous reply's next_before, schema: {type: integer}}
    delete:
      operationId: eraseStudent
      summary: Erase a student from up to 100 classes, the newest first. Repeat it while the reply has next_before
      responses:
        "200": {description: One page, content: {application/json: {schema: {$ref: "#/components/schemas/ErasurePage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ended-classes:
    parameters:
      - {name: name, in: query, description: Selects the classes with this name, schema: {type: string}}
      - {name: before, in: query, description: Selects the classes that were created before the existing one with this ID, schema: {type: integer}}
      - $ref: "#/components/parameters/Course"
      - $ref: "#/components/parameters/ExternalID"
      - $ref: "#/components/parameters/From"
      - $ref: "#/components/parameters/Until"
    get:
      operationId: listEndedClasses
      summary: List up to 100 ended classes, the newest first. A token of a class must pass that as name, and a token of a course gets its classes
      security: [admin: [], person: []]
      responses:
        "200": {description: One page, content: {application/json: {schema: {$ref: "#/components/schemas/EndedClassPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Ask every node for its report, waiting at most 2 s for each
      responses:
        "200": {description: The cluster, content: {application/json: {schema: {$ref: "#/components/schemas/ClusterStatus"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/drain:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: drainNode
      summary: Make a core or relay hand over its children and exit, without waiting for that
      responses: *done
  /v1/capacity:
    get:
      operationId: getCapacity
      summary: Get the relay workers that each region needs, with the reserve for another region's loss
      parameters: [{name: within_seconds, in: query, description: Plans for the classes that start within this time, schema: {type: integer, default: 3600}}]
      responses:
        "200":
          description: The regions
          content:
            application/json:
              schema:
                type: object
                required: [regions]
                properties:
                  regions:
                    type: array
                    items:
                      type: object
                      required: [region, worker_count, viewer_count, needed_worker_count, planned_viewer_count, planned_worker_count]
                      properties:
                        region: {type: string}
                        worker_count: {type: integer}
                        viewer_count: {type: integer}
                        needed_worker_count: {type: integer}
                        planned_viewer_count: {type: integer}
                        planned_worker_count: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/usage:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    get:
      operationId: getClassUsage
      summary: Get the bytes sent to a running or ended class's people, and its viewer-minutes
      responses:
        "200":
          description: The usage
          content:
            application/json:
              schema:
                type: object
                required: [sent_bytes, viewer_minutes]
                properties:
                  <<: &usageTotals
                    sent_bytes: {type: integer, description: What cores and relays have sent to people}
                    viewer_minutes: {type: number}
                    replay_bytes: {type: integer, description: The files of recordings that gateways have served}
                    replay_minutes: {type: number, description: "What students' players have reported"}
                  gaps: {$ref: "#/components/schemas/Gaps"}
        default: {$ref: "#/components/responses/Error"}
  /v1/usage:
    get:
      operationId: getUsage
      summary: Get the bytes and viewer-minutes of every class in a period, with its replays
      parameters:
        - {name: from, in: query, required: true, description: Rounded up to a quarter of an hour, schema: {type: string, format: date-time}}
        - {name: until, in: query, description: "The exclusive end, rounded up too. The default is the present", schema: {type: string, format: date-time}}
      responses:
        "200":
          description: The usage
          content:
            application/json:
              schema:
                type: object
                required: [from, until, total, classes, gaps]
                properties:
                  from: {type: string, format: date-time}
                  until: {type: string, format: date-time}
                  total: {type: object, properties: *usageTotals}
                  classes: {type: array, items: {type: object, properties: {<<: *usageTotals, name: {type: string}, id: {type: integer}, course: {type: string}}}}
                  gaps: {$ref: "#/components/schemas/Gaps"}
        default: {$ref: "#/components/responses/Error"}
  /v1/quality:
    get:
      operationId: getQuality
      summary: Group the quality records of all classes
      parameters: &qualityQuery
        - {name: by, in: query, schema: {type: string, enum: [carrier, city, browser, relay], default: carrier}}
        - {name: from, in: query, description: "At most 7 days before until. The default is the start of the class, or else 3 hours before until", schema: {type: string, format: date-time}}
        - {name: until, in: query, description: The default is the present, schema: {type: string, format: date-time}}
        - {name: limit, in: query, description: The number of groups, schema: {type: integer, minimum: 1, maximum: 200, default: 20}}
      responses: &qualitySummary
        "200": {description: The summary, content: {application/json: {schema: {$ref: "#/components/schemas/QualitySummary"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/quality:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    get:
      operationId: getClassQuality
      summary: Group the quality records of a running or ended class
      parameters: *qualityQuery
      responses: *qualitySummary
    post:
      operationId: reportQuality
      summary: Report what a student's client has played, until 15 minutes after the end of the class
      security: [person: []]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [sent_at, minutes]
              properties:
                session: {$ref: "#/components/schemas/Session"}
                sent_at: {type: integer, minimum: 1, description: "The client's clock in Unix seconds, by whose error the gateway shifts the minutes"}
                minutes:
                  type: array
                  minItems: 1
                  maxItems: 30
                  description: A repeated minute replaces a shorter measurement. One that is over an hour old is ignored
                  items:
                    type: object
                    required: [minute, duration_ms]
                    properties:
                      minute: {type: integer, minimum: 0, description: "The client's Unix time divided by 60"}
                      node: {type: integer, description: "The last relay or core that the client has played from, or 0"}
                      <<: &qualityMeasurement
                        duration_ms: {type: integer, minimum: 1, maximum: 60000, description: "The measured part of the minute, which includes the other durations"}
                        connecting_ms: {type: integer, minimum: 0, description: The time before the session first received the class}
                        silence_ms: {type: integer, minimum: 0, description: "The later time without a connection, or without the teacher's audio"}
                        freeze_ms: {type: integer, minimum: 0, description: "The time for which the teacher's picture stood still"}
                        loss_permille: {type: integer, minimum: 0, maximum: 1000}
                        round_trip_ms: {type: integer, minimum: 0, maximum: 60000}
                        layer: {type: integer, minimum: -1, maximum: 2, description: "The layer of the teacher's video that was shown longest, or -1"}
                        bytes: {type: integer, minimum: 0, maximum: 750000000}
                        failed_connection_count: {type: integer, minimum: 0, maximum: 1000}
                        failure: {type: string, maxLength: 100, description: "The client's own text about the last failed connection, in at most 100 bytes of printable characters"}
      responses:
        "200":
          description: The report is on a disk
          content:
            application/json:
              schema: {type: object, required: [next_report_seconds], properties: {next_report_seconds: {type: integer, description: When to report next}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/people/{user}/quality:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID", $ref: "#/components/parameters/User"]
    get:
      operationId: getStudentQuality
      summary: Read a student's quality records, during or after a class
      parameters:
        - name: at
          in: query
          description: "Selects the records within 10 minutes of this time, without id also in an earlier class with the name. The default is the last 12 hours of the class"
          schema: {type: string, format: date-time}
      responses:
        "200":
          description: The records, the oldest first
          content:
            application/json:
              schema:
                type: object
                required: [diagnosis, records, gaps]
                properties:
                  diagnosis: {type: string, description: "Describes the minute of at, or else all records"}
                  gaps: {$ref: "#/components/schemas/Gaps"}
                  records:
                    type: array
                    items:
                      type: object
                      properties:
                        <<: *qualityMeasurement
                        time: {type: string, format: date-time}
                        class_id: {type: integer}
                        session: {$ref: "#/components/schemas/Session"}
                        carrier: {type: string}
                        city: {type: string}
                        browser: {type: string}
                        relay: {type: string}
                        is_poor: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/join-tokens:
    post:
      operationId: createJoinToken
      summary: Create a token with which any number of cores or relays can enrol
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [role, lifetime_seconds]
              properties: {role: {type: string, enum: [relay, core]}, lifetime_seconds: {type: integer, minimum: 1, maximum: 31622400}}
      responses:
        "200": {description: The token with its secret, content: {application/json: {schema: {$ref: "#/components/schemas/JoinToken"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/join-tokens/{name}:
    parameters: [$ref: "#/components/parameters/Name"]
    delete:
      operationId: revokeJoinToken
      summary: Refuse further enrolments with the token that has this ID
      responses: *done
  /v1/members:
    get:
      operationId: listMembers
      summary: List the members, the nodes that have lately left, and the join tokens
      responses:
        "200":
          description: The membership
          content:
            application/json:
              schema:
                type: object
                required: [members, tokens]
                properties:
                  members: {type: array, items: {$ref: "#/components/schemas/Member"}}
                  tokens: {type: array, items: {$ref: "#/components/schemas/JoinToken"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/members/{name}:
    parameters: [$ref: "#/components/parameters/Name"]
    delete:
      operationId: revokeMember
      summary: Disconnect an enrolled node and refuse its key. Revoke its token too, or the machine can enrol again
      responses:
        "200": {description: The revoked node, content: {application/json: {schema: {$ref: "#/components/schemas/Member"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/members/confirmation:
    post:
      operationId: confirmMembers
      summary: Confirm the members and join tokens after a restore
      responses: *done
  /v1/enrolments:
    post:
      operationId: enrolNode
      summary: Enrol a node, renew its certificate or remove it. Only nodes call this, with a signed request
      security: []
      requestBody: {required: true, content: {application/json: {schema: {type: object}}}}
      responses: *done
  /v1/whip:
    post:
      operationId: publishByWHIP
      parameters: [{name: layers, in: query, schema: {type: string}}, {name: class, in: query, schema: {type: string}}]
      summary: Publish a teacher's audio and video (RFC 9725). DELETE on the Location ends the session
      <<: &offer
        security: [person: []]
        requestBody: {required: true, content: {application/sdp: {schema: {type: string}}}}
        responses:
          "201": {description: The answer, headers: {Location: {schema: {type: string}}}, content: {application/sdp: {schema: {type: string}}}}
          default: {$ref: "#/components/responses/Error"}
  /v1/whep:
    post:
      operationId: watchByWHEP
      parameters: [{name: layer, in: query, schema: {type: integer}}, {name: events, in: query, schema: {type: string, enum: [channel]}}, {name: class, in: query, schema: {type: string}}]
      summary: Watch a class. Location + "/events" streams the stage and the board, + "/slides/ID" is an image, and DELETE on it ends the session
      <<: *offer
  /v1/classes/{name}/recording:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    get:
      operationId: getRecording
      summary: Read the manifest of a recording, also while the class runs. Everyone in the class may call it, except banned students
      security: [admin: [], person: []]
      responses:
        "200": {description: The manifest, content: {application/json: {schema: {$ref: "#/components/schemas/Recording"}}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: setRecordingState
      summary: Close a recording to students, or open it again. The class's teacher may call it too
      security: [admin: [], person: []]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [state], properties: {state: {type: string, enum: [published, unpublished]}}}}}
      responses: *done
    delete:
      operationId: deleteRecording
      summary: Remove every copy of an ended class's recording, and keep its board and attendance
      responses: *removed
  /v1/classes/{name}/recording/files/{file}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - {name: file, in: path, required: true, schema: {type: string}}
      - {name: id, in: query, required: true, description: The ID in the manifest, schema: {type: integer}}
      - $ref: "#/components/parameters/Revision"
    get:
      operationId: getRecordingFile
      summary: Read a file of a recording, as package gateway/replay specifies it
      security: [admin: [], person: []]
      responses:
        "200": {description: The file, content: {"*/*": {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/recording/access:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID", $ref: "#/components/parameters/Revision"]
    get:
      operationId: checkRecordingAccess
      summary: Tell a caching proxy whether the token may read the files of a recording
      security: [admin: [], person: []]
      responses: *done
  /v1/classes/{name}/recording/download:
    parameters:
      - $ref: "#/components/parameters/Name"
      - {name: id, in: query, required: true, description: The ID in the download's manifest, schema: {type: integer}}
      - {name: student, in: query, description: The download's owner if that is a student, schema: {type: string}}
      - {name: erased_voice_count, in: query, description: The value in the download's manifest, schema: {type: integer}}
      - {name: erased_name_count, in: query, description: The value in the download's manifest, schema: {type: integer}}
    get:
      operationId: checkDownload
      summary: Tell a browser whether it may keep a download
      security: []
      responses:
        "200": {description: The decision, content: {application/json: {schema: {$ref: "#/components/schemas/DownloadStatus"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/classes/{name}/recording/views:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    post:
      operationId: reportView
      summary: Report how much of a recording one of a student's devices has played in all
      security: [person: []]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [device, seconds]
              properties:
                device: {type: integer, minimum: 0, maximum: 1023}
                seconds: {type: integer, minimum: 1, maximum: 1000000}
                added_seconds: {type: integer, minimum: 0, description: "The part of seconds that no reply has confirmed yet. Up to 12 hours of it count in the usage"}
      responses: *done
  /v1/classes/{name}/recording/voices/{user}:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID", $ref: "#/components/parameters/User"]
    delete:
      operationId: eraseVoice
      summary: Remove a student's voice from every copy of a recording
      responses: *removed
  /v1/classes/{name}/recording/captions:
    parameters: [$ref: "#/components/parameters/Name", $ref: "#/components/parameters/ClassID"]
    put:
      operationId: setCaptions
      summary: Replace a recording's captions with a WebVTT file of at most 2 MiB. The class's teacher may call it too
      security: [admin: [], person: []]
      requestBody: {required: true, content: {text/vtt: {}}}
      responses: *done
    delete:
      operationId: deleteCaptions
      summary: Stop serving a recording's captions. The class's teacher may call it too
      security: [admin: [], person: []]
      responses: *done
components:
  securitySchemes:
    admin: {type: http, scheme: bearer, bearerFormat: JWT, description: "A token with role admin. Role integration suffices except for status, nodes, members and join tokens"}
    person: {type: http, scheme: bearer, bearerFormat: JWT, description: A token for a class or a course}
  parameters:
    Session: {name: session, in: query, schema: {type: string}, description: "The session of the join reply. The change is forbidden once a newer teacher's session has taken over"}
    Name: {name: name, in: path, required: true, schema: {type: string}}
    ClassID: {name: id, in: query, description: Selects one of the classes with the same name, schema: {type: integer}}
    Course: {name: course, in: query, description: Selects the classes of this course, schema: {type: string}}
    ExternalID: {name: external_id, in: query, description: Selects the classes with this external ID, schema: {type: string}}
    From: {name: from, in: query, description: "The earliest scheduled start, or else creation", schema: {type: string, format: date-time}}
    Until: {name: until, in: query, description: The exclusive end of that range, schema: {type: string, format: date-time}}
    Revision: {name: revision, in: query, description: "That of the manifest. The gateway ignores it, and a cache does not", schema: {type: integer}}
    User: {name: user, in: path, required: true, schema: {$ref: "#/components/schemas/User"}}
  responses:
    Done: {description: Done, content: {application/json: {schema: {type: object}}}}
    Error: {description: Refused, content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}
  schemas:
    Gaps: {type: array, items: {type: string}, description: "Describes each reason why data may be missing, such as a gateway that does not answer"}
    QualityPoint:
      type: object
      properties:
        time: {type: string, format: date-time}
        <<: &qualityTotals
          record_count: {type: integer, description: The minutes of all sessions}
          poor_count: {type: integer, description: "Those with over 1% of silence, 5% of freezes, 5% of loss or 5 s of connecting"}
          unconnected_count: {type: integer, description: Those in which nothing of the class arrived}
          duration_ms: {type: integer}
          silence_ms: {type: integer}
          freeze_ms: {type: integer}
          loss_permille: {type: integer, description: The mean over the time with a connection}
          round_trip_ms: {type: integer, description: The mean over the time with a connection}
          bytes: {type: integer}
          failed_connection_count: {type: integer}
          layer_counts: {type: array, items: {type: integer}, description: "Records without video, then those of each layer from the lowest"}
    QualityGroup:
      type: object
      properties:
        <<: *qualityTotals
        name: {type: string}
        peak_session_count: {type: integer, description: The highest number of records in one minute}
        is_outlier: {type: boolean, description: "Its share of poor minutes is at least twice that of all other records, and 10 points higher"}
        series: {type: array, items: {$ref: "#/components/schemas/QualityPoint"}, description: One point for each step that has records}
    QualitySummary:
      type: object
      required: [by, step_minutes, total, groups, group_count, gaps]
      properties:
        by: {type: string}
        step_minutes: {type: integer}
        total: {$ref: "#/components/schemas/QualityGroup"}
        groups: {type: array, items: {$ref: "#/components/schemas/QualityGroup"}, description: "Starts with the group that has the most poor minutes beyond the total's share"}
        group_count: {type: integer, description: Includes the groups beyond limit}
        gaps: {$ref: "#/components/schemas/Gaps"}
    JoinToken:
      type: object
      required: [id, role, expires_at, is_revoked]
      properties:
        id: {type: string}
        role: {type: string}
        expires_at: {type: string, format: date-time}
        is_revoked: {type: boolean}
        secret: {type: string, description: "The content of a token file, only in the reply to the creation"}
    Member:
      type: object
      required: [id, name, role, region, machine, status, changed_at]
      properties:
        id: {type: integer}
        name: {type: string}
        role: {type: string}
        region: {type: string}
        machine: {type: string}
        status: {type: string, enum: [active, expired, left, revoked]}
        changed_at: {type: string, format: date-time}
        media_address: {type: string, description: Where clients reach a core or relay}
        fingerprint: {type: string}
        token_id: {type: string, description: Absent for a node of the cluster file}
    User: {type: string, minLength: 1, maxLength: 255, description: "The academy's ID of a person, in at most 255 bytes"}
    Role: {type: string, enum: [student, teacher, moderator, tablet]}
    Session: {type: string, pattern: "^[0-9]+$", description: Larger for a later join}
    Fingerprint: {type: string, description: "SHA-256 digest of a certificate, in hexadecimal as in SDP"}
    NodeIDs: {type: array, items: {type: integer}}
    LayerCounts: {type: array, items: {type: integer}, description: "Viewers without the teacher's video, then those of each layer from the lowest"}
    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: string, enum: [invalid_request, invalid_token, forbidden, banned, removed, whep_refused, not_found, refused, page_taken, too_large, rate_limited, unavailable, internal]}
        message: {type: string}
    Recording:
      type: object
      description: Positions count the seconds of the 4 s segments in ranges
      required: [name, id, title, state, revision, has_captions, is_final, duration_seconds, ranges, chapters, gaps, slides, download_size]
      properties:
        name: {type: string}
        id: {type: integer}
        title: {type: string}
        state: {type: string, enum: [published, unpublished]}
        revision: {type: integer}
        has_captions: {type: boolean}
        erased_voice_count: {type: integer}
        erased_name_count: {type: integer}
        session_token: {type: string, description: "Lets a student finish a replay after the link has expired. It lasts 24 hours, and only plays this recording"}
        viewer_code: &viewerCode {type: string, description: "For a student of a class with has_viewer_code, the text to show over its pictures"}
        refuses_download: {type: boolean, description: "Set for a student of a class with refuses_downloads"}
        course: {type: string}
        start: {type: string, format: date-time, description: "The scheduled start, or else the time of the creation"}
        is_final: {type: boolean, description: "False while the recording can grow, or a recorder has a part only in memory"}
        duration_seconds: {type: number}
        ranges:
          type: array
          items: {type: object, properties: {log_epoch: {type: integer}, first: {type: integer}, count: {type: integer}, has_screen: {type: boolean}}}
        chapters:
          type: array
          items: {type: object, properties: {start_seconds: {type: number}, page: {type: integer}, quiz: {type: string}}}
        gaps:
          type: array
          items:
            type: object
            properties:
              track: {type: string, enum: [audio, events, coverage, strokes, slide, speech], description: "With coverage, any track may lack something. With speech, a voice was removed after a late release. With strokes, the board may lack long strokes. With slide, the slide that is first shown here is missing"}
              start_seconds: {type: number}
              end_seconds: {type: number}
              missing_seconds: {type: number, description: The length of the gap in the class}
        slides: {type: array, items: {type: string}, description: The names of their files}
        download_size: {type: integer, description: "An estimate of the bytes of the audio, the board, the slides and a shared screen"}
    Slide:
      type: object
      description: The image as it is stored, which can be scaled down and turned upright
      properties:
        id: {type: integer, description: Equal images of one class have the same ID}
        width: {type: integer}
        height: {type: integer}
        size: {type: integer, description: Bytes that each student receives}
    Attendance:
      type: object
      properties:
        class: {$ref: "#/components/schemas/Class"}
        has_ended: {type: boolean}
        is_replay_incomplete: {type: boolean, description: "A recorder has not answered, so replay_seconds can be too low"}
        is_incomplete: {type: boolean, description: Visits may be missing during the gaps}
        gaps: {type: array, items: {$ref: "#/components/schemas/AttendanceGap"}}
        quizzes: {type: array, items: {$ref: "#/components/schemas/QuizSummary"}, description: "In order of opening, without one that can still be answered"}
        students: {type: array, items: {$ref: "#/components/schemas/StudentAttendance"}, description: In order of user ID}
    AttendanceGap:
      type: object
      properties:
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
    QuizSummary:
      type: object
      properties:
        id: {type: integer}
        text: {type: string}
        options: {type: array, items: {type: string}}
        correct: {type: integer, description: "The number of an option, from 1, or -1 unless kind is single"}
        kind: {$ref: "#/components/schemas/QuizKind"}
        correct_text: {type: string, description: "As in B, AC or 9.81. Empty in a poll"}
        tolerance: {type: string, description: The distance from correct_text up to which a number is correct}
        marks: {type: number, description: What a correct answer gains}
        penalty: {type: number, description: What a wrong answer loses}
        counts: {type: array, items: {type: integer}, description: The students who chose each option}
    StudentAttendance:
      type: object
      properties:
        user: {$ref: "#/components/schemas/User"}
        name: {type: string}
        first_joined: {type: string, format: date-time}
        last_seen: {type: string, format: date-time}
        attended_seconds: {type: integer}
        replay_seconds: {type: integer, description: The length of what the student has played of the recording}
        answers: {type: array, items: {type: integer}, description: "The option chosen in each quiz, or 0"}
        answer_texts: {type: array, items: {type: string}, description: "Every answer in the form of correct_text, if any is a selection or a number"}
        marks: {type: number, description: The sum of the marks and penalties}
        rank: {type: integer, description: "1 plus the number of students with more marks, or 0 for a student who has only replayed"}
        late_quizzes: {type: array, items: {type: integer}, description: "IDs of the quizzes whose answer was late, and is not scored until the teacher accepts it"}
        late_texts: {type: array, items: {type: string}, description: "The answer to each of late_quizzes in the form of correct_text, or empty if it was not stored"}
        uncertain_seconds: {type: integer, description: The most by which attended_seconds can be wrong because a node has died}
        score: {type: integer, description: The number of correct answers}
        question_count: {type: integer}
    JoinRequest:
      type: object
      required: [token, fingerprint]
      properties:
        token: {type: string}
        fingerprint: {$ref: "#/components/schemas/Fingerprint"}
        region: {type: string, description: Defaults to the gateway's}
        is_tablet: {type: boolean, description: "With a teacher's token, opens a session with the role tablet, which only watches and changes the board"}
        class: {type: string, description: "Selects a class of the token's course. The default is the current lesson"}
        rejoin_ticket: {type: string, description: "The ticket of a dismissal after a rollback. The new session then ends none that the person has started since"}
        rejoin_proof: {type: string, description: "That of the dismissed session's reply. With rejoin_ticket, the token may have expired or have a retired key"}
    TicketStatusRequest:
      type: object
      required: [ticket]
      properties:
        ticket: {type: string, description: The session's newest}
        join_ticket: {type: string, description: "That of the join, for a gateway that has missed a key rotation"}
        session: {type: string, description: "That of the join. Any other gateway than the join's answers 503 if it has never had the ticket's key"}
        nodes: {type: array, items: {type: integer}, description: The cores and relays that the client knows}
    TicketStatus:
      type: object
      properties:
        accepted: {type: boolean, description: Either ticket is valid. Otherwise the person must join again}
        revoked_nodes: {type: array, items: {type: integer}, description: At most 64 cores that an operator has revoked}
        addresses: {type: object, additionalProperties: {type: string}, description: "If accepted, the UDP and TCP address of each requested node. A gateway can have missed a reload, so also keep dialing the known address"}
        relay_notice: {type: string, format: byte, description: "If accepted, a notice of the stream protocol with current relays. A requested node has no address in it"}
    JoinReply:
      type: object
      properties:
        class: {$ref: "#/components/schemas/Class"}
        identity: {$ref: "#/components/schemas/Identity"}
        ticket: {type: string, description: The ICE username fragment of every node}
        ice_password: {type: string}
        request_key: {type: string, description: "Signs a student's requests in the stream protocol"}
        rejoin_proof: {type: string, description: For a join after a rollback}
        provisional: {type: boolean, description: "The gateway does not reach floor control, so the ticket's log epoch may be outdated. Prefer another gateway's reply"}
        gateway_urls: {type: array, items: {type: string}, description: "Up to three gateways with a public_url, for /v1/ticket-status"}
        session_token: {type: string, description: "A bearer token of 24 hours for requests whose parameter id names this class. It cannot join. A tablet's only reads the class and changes slides. A student's only plays the recording and reports quality"}
        viewer_code: *viewerCode
        relays: {type: array, items: {$ref: "#/components/schemas/Endpoint"}, description: "The active relay, the standby, then candidates"}
        cores: {type: array, items: {$ref: "#/components/schemas/Endpoint"}}
        turn_urls: {type: array, items: {type: string}, description: "Up to three TURN servers, the nearest first, for a client that reaches no node directly. The username is the ticket, and the credential is ice_password"}
    Identity:
      type: object
      properties:
        role: {$ref: "#/components/schemas/Role"}
        user: {$ref: "#/components/schemas/User"}
        name: {type: string}
        session: {$ref: "#/components/schemas/Session"}
    Endpoint:
      type: object
      properties:
        node: {type: integer}
        region: {type: string}
        domain: {type: integer, description: "Equal for relays that are likely to fail together"}
        address: {type: string, example: "[2001:db8::1]:7010"}
        second_address: {type: string, description: "Accepts UDP and ICE-TCP, normally in the other IP family"}
        tcp_address: {type: string, description: Accepts ICE-TCP}
        fingerprint: {$ref: "#/components/schemas/Fingerprint"}
    Health:
      type: object
      properties:
        node: {type: string}
        region: {type: string}
        directory_reachable: {type: boolean}
        relay_count: {type: integer}
        live_relay_count: {type: integer}
        gateway_urls: {type: array, items: {type: string}, description: "The gateways with a public_url, those of this region first"}
    TokenRequest:
      type: object
      required: [role, user]
      properties:
        class: {type: string}
        course: {type: string, description: Replaces class}
        role: {type: string, enum: [student, teacher, moderator]}
        user: {$ref: "#/components/schemas/User"}
        name: {type: string, description: Cut to 200 bytes}
        lifetime_seconds: {type: integer, minimum: 1, maximum: 604800, default: 43200}
    TokenReply:
      type: object
      properties:
        token: {type: string}
    CreateClassRequest:
      type: object
      required: [name]
      properties:
        name: {type: string, maxLength: 128, description: "At least one letter or digit; no slash, backslash, invisible character, or space at either end"}
        <<: &schedule
          course: {type: string, description: "Groups the lessons that one token opens. It has the rules of a class's name"}
          external_id: {type: string, description: "The academy's own key, in at most 256 bytes. It need not be unique"}
          title: {type: string, description: "Replaces the name in the pages, in at most 256 bytes"}
          scheduled_start: {type: string, format: date-time, description: A class that has one is not live until its teacher starts it}
          away_timeout_seconds: {type: integer, default: 1800, description: The teacher's absence after which the class ends}
          is_recorded: {type: boolean, description: "Makes the recorders store the class. It is refused in a cluster without one"}
          max_video_layer: {type: integer, minimum: 0, maximum: 2, description: "The highest layer for viewers: 180p, 360p or 720p"}
          expected_viewer_count: {type: integer, description: The audience for which /v1/capacity plans. It limits nothing}
          has_viewer_code: {type: boolean, description: "A student's page shows a moving code over the board, the video and the replay"}
          refuses_whep: {type: boolean, description: "Students cannot watch over WHEP, and so not in a browser that can only watch"}
          refuses_downloads: {type: boolean, description: "A student's page offers no download of the recording, and removes an earlier one"}
          start_timeout_seconds: {type: integer, description: "The same in the state waiting. The default is 3 hours, or none without scheduled_start"}
        region: {type: string, description: "The teacher's region, which gets the primary core"}
    Class:
      type: object
      properties: &class
        name: {type: string}
        id: {type: integer}
        shard: {type: integer}
        cores: {$ref: "#/components/schemas/NodeIDs"}
        start_unix_seconds: {type: integer, description: "When the class got its cores, or was created if it has none yet"}
        created_unix_seconds: {type: integer, description: "Present if it differs from start_unix_seconds"}
        region: {type: string, description: "The teacher's region, until the class has cores"}
        log_epoch: {type: integer, description: "That of the class's shard at its creation. Absent before the first restore or forced recovery"}
        predecessor_id: &predecessor {type: integer, description: "The class that a restore or a forced recovery has ended, and that this one continues"}
        origin_id: &origin {type: integer, description: "The first class of the chain of predecessors"}
        successor_id: &successor {type: integer, description: "The class that continues this one after a restore or a forced recovery"}
        has_started: {type: boolean, description: Set with the event class.started}
        <<: *schedule
    Schedule:
      type: object
      properties:
        <<: *schedule
    Course:
      type: object
      properties:
        current: {$ref: "#/components/schemas/Lesson"}
        other_live: {$ref: "#/components/schemas/Lesson", description: "A live lesson, while the current one's teacher is reconnecting"}
        upcoming: {type: array, items: {$ref: "#/components/schemas/Lesson"}, description: "The other running classes, the earliest first"}
        earlier: {type: array, items: {$ref: "#/components/schemas/Lesson"}, description: "The ended classes, the latest first"}
        canceled: {type: array, items: {$ref: "#/components/schemas/Lesson"}, description: "The lessons that have ended without a start, until a week after their scheduled start"}
        is_incomplete: {type: boolean, description: "Floor control did not answer, or over 1,000 classes have ended"}
        provisional: {type: boolean, description: "Floor control did not answer, so current may be outdated. Prefer another gateway's reply"}
        is_uncertain: {type: boolean, description: "Floor control did not say which lesson is this teacher's, so current is a guess. A join without class gets 503"}
    CourseBanList:
      type: object
      properties:
        bans: {type: array, items: {$ref: "#/components/schemas/CourseBan"}}
    CourseBan:
      type: object
      properties:
        student: {type: string, description: "Absent once the student has been erased. The ban stays in force"}
        time: {type: string, format: date-time}
        user: {type: string, description: Who has made the ban}
    ViewerCodeOwners:
      type: object
      properties:
        students: {type: array, items: {$ref: "#/components/schemas/ViewerCodeOwner"}, description: "Two students of a class rarely share a code"}
    ViewerCodeOwner:
      type: object
      properties:
        user: {type: string}
        name: {type: string}
    Lesson:
      type: object
      properties:
        name: {type: string}
        id: {type: integer}
        title: {type: string}
        start: {type: string, format: date-time, description: "The scheduled start, or else the creation"}
        is_live: {type: boolean, description: Set for current and other_live if the state is live}
        recording: {type: string, enum: [published, unpublished, deleted]}
    Event:
      type: object
      description: Also the body of a webhook
      properties:
        id: {type: string, description: A decimal number that grows with each event}
        type: {type: string, enum: [class.started, class.ended, attendance.finalized, recording.ready]}
        timestamp: {type: string, format: date-time}
        data:
          type: object
          properties:
            name: {type: string}
            id: {type: integer}
            predecessor_id: *predecessor
            origin_id: *origin
            successor_id: *successor
            <<: *schedule
    EventPage:
      type: object
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        next_after: {type: string}
    DownloadStatus:
      type: object
      properties:
        is_current: {type: boolean, description: "False if the person may no longer have the recording, or the download has erased data"}
    Removal:
      type: object
      properties:
        unconfirmed: &unconfirmed {type: array, items: {type: string}, description: "Nodes that may still store the data. Each removes it without a further request"}
    ErasurePage:
      type: object
      properties:
        erased: {type: array, items: {type: object, properties: {name: {type: string}, id: {type: integer}}}}
        pending:
          type: array
          description: Classes that may still have data of the student, or accept more. They need a later request
          items: {type: object, properties: {name: {type: string}, id: {type: integer}, reason: {type: string}}}
        unconfirmed: *unconfirmed
        next_before: {type: integer}
    EndedClass:
      type: object
      properties:
        <<: *class
        ended_at: {type: string, format: date-time}
        is_deleted: {type: boolean, description: "Applies to the slides, the board and the attendance"}
        recording: {type: string, enum: [published, unpublished, deleted], description: Absent if the class was not recorded}
    EndedClassPage:
      type: object
      properties:
        classes: {type: array, items: {$ref: "#/components/schemas/EndedClass"}}
        next_before: {type: integer, description: Absent after the last page}
    AuditRecord:
      type: object
      properties:
        time: {type: string, format: date-time}
        action: {type: string, enum: [create, end, remove, ban, unban, accept_late_answers, delete, erase, missing]}
        user: {type: string, description: "The token's subject. Absent if the cluster itself acted"}
        role: {type: string, description: "The token's role, or the cause of the cluster's action"}
        student: {$ref: "#/components/schemas/User"}
        quiz_id: {type: integer, description: The quiz to which late answers were accepted}
    LogPage:
      type: object
      properties:
        events: {type: array, items: {type: string, format: byte}, description: Each is encoded as in the stream protocol}
        next_page: {type: integer, description: Absent after the last page}
    AuditPage:
      type: object
      properties:
        records: {type: array, items: {$ref: "#/components/schemas/AuditRecord"}}
        next_page: {type: integer, description: Absent after the last page}
    ClassInfo:
      type: object
      properties:
        name: {type: string}
        id: {type: integer}
        <<: *schedule
        state: {type: string, enum: [scheduled, waiting, live, away, ended, unknown]}
        viewer_code: *viewerCode
        is_recording_interrupted: {type: boolean, description: No recorder is recording this recorded class}
        ended_at: {type: string, format: date-time}
        is_recording_deleted: {type: boolean}
        is_canceled: {type: boolean, description: This scheduled class has ended without a start}
        teacher: {$ref: "#/components/schemas/Teacher"}
    Teacher:
      type: object
      description: The teacher who is in the class now. Students are not told the ID
      properties:
        user: {$ref: "#/components/schemas/User"}
        name: {type: string}
    ClassList:
      type: object
      properties:
        classes: {type: array, items: {$ref: "#/components/schemas/Class"}}
    ClusterStatus:
      type: object
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        groups: {type: array, items: {$ref: "#/components/schemas/GroupStatus"}}
        classes: {type: array, items: {$ref: "#/components/schemas/ClassStatus"}}
        future_class_count: {type: integer, description: "Scheduled classes without cores, which classes omits"}
        problems: {type: array, items: {type: string}, description: Empty for a healthy cluster}
    ClassStatus:
      type: object
      properties:
        <<: *class
        viewer_count: {type: integer}
        on_time_count: {type: integer}
        layer_counts: {$ref: "#/components/schemas/LayerCounts"}
        has_teacher: {type: boolean}
    GroupStatus:
      type: object
      properties:
        name: {type: string}
        leader: {type: integer, description: 0 without a quorum}
        replicas: {$ref: "#/components/schemas/NodeIDs"}
        serving_count: {type: integer}
    NodeStatus:
      type: object
      properties:
        id: {type: integer}
        name: {type: string}
        role: {type: string, enum: [gateway, floor, core, relay, recorder]}
        region: {type: string}
        machine: {type: string}
        worker_count: {type: integer}
        is_drained: {type: boolean, description: Set from a drain until the node runs again}
        report: {$ref: "#/components/schemas/Report"}
    Recorder:
      type: object
      properties:
        received_classes: {type: array, items: {type: integer}, description: The classes whose stream is arriving}
        subscribed_classes: {type: array, items: {type: integer}, description: Also those whose teacher may be at a missing core}
        write_error: {type: string, description: Present while neither the store nor the spool takes writes}
        store_errors: {type: array, items: {type: string}, description: "Other lasting failures, such as a damaged file"}
        unsaved_classes: {type: array, items: {$ref: "#/components/schemas/UnsavedClass"}, description: The oldest 100}
    UnsavedClass:
      type: object
      description: A recording of which a part is not yet confirmed by every recorder, or by the object store
      properties:
        class: {type: integer}
        age_seconds: {type: integer}
    Notes:
      type: object
      properties:
        pages: {type: array, items: {type: object, properties: {page: {type: integer, description: The index}, number: {type: integer, description: What people see}}}}
    NotesPage:
      type: object
      properties:
        slide: {type: object, properties: {id: {type: integer}, width: {type: integer}, height: {type: integer}}}
        has_grid: {type: boolean}
        strokes:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              color: {type: integer}
              width: {type: integer}
              isHighlight: {type: boolean}
              points: {type: array, items: {type: array, description: "x and y up to 65535, and the pressure up to 255", items: {type: integer}}}
    Questions:
      type: object
      properties:
        questions: {type: array, items: {$ref: "#/components/schemas/QuestionRecord"}}
    QuestionRecord:
      type: object
      properties:
        id: {type: integer}
        user: {type: string}
        name: {type: string}
        text: {type: string}
        page_number: {type: integer, description: "The board's page when the question arrived, from 1, or 0 if it is unknown"}
        status: {type: string, enum: [waiting, shortlisted, answered, published, dismissed]}
        reply: {type: string}
    OwnResults:
      type: object
      properties:
        quizzes: {type: array, items: {$ref: "#/components/schemas/OwnQuizResult"}}
        score: {type: integer}
        marks: {type: number}
        max_marks: {type: number}
    QuizKind: {type: string, enum: [single, multiple, numeric, poll]}
    PreparedQuizzes:
      type: object
      properties:
        revision: {type: integer, description: Counts the changes of the list}
        quizzes: {type: array, items: {$ref: "#/components/schemas/PreparedQuiz"}}
        skipped: {type: array, items: {type: string}, description: The line and the kind of each unsupported question of the uploaded file}
    PreparedQuiz:
      type: object
      properties:
        kind: {$ref: "#/components/schemas/QuizKind"}
        text: {type: string}
        options: {type: array, items: {type: string}}
        correct: {type: string, description: "As in B, AC or 9.81"}
        tolerance: {type: string}
        marks: {type: number}
        penalty: {type: number}
        duration_seconds: {type: integer, description: 0 if only the teacher or a moderator closes the quiz}
        page: {type: integer, description: "The index of the board's page to which the quiz belongs, from 0"}
    Ranking:
      type: object
      properties:
        quiz_count: {type: integer, description: "The quizzes that can no longer be answered, without polls"}
        max_marks: {type: number}
        student_count: {type: integer}
        top: {type: array, items: {$ref: "#/components/schemas/RankedStudent"}, description: Up to ten students whose marks are above 0}
        own: {$ref: "#/components/schemas/RankedStudent"}
        quizzes: {type: array, items: {$ref: "#/components/schemas/QuizSummary"}, description: Students do not get it}
    LateAnswers:
      type: object
      properties:
        quizzes: {type: array, items: {$ref: "#/components/schemas/LateQuiz"}, description: "The quizzes with late answers, in order of opening"}
    LateQuiz:
      type: object
      properties:
        id: {type: integer}
        number: {type: integer, description: "The position among the class's quizzes, from 1"}
        text: {type: string}
        answer_count: {type: integer}
        correct_count: {type: integer}
        answers: {type: array, items: {$ref: "#/components/schemas/LateAnswer"}, description: "The first 100, in order of user ID"}
    LateAnswer:
      type: object
      properties:
        user: {$ref: "#/components/schemas/User"}
        name: {type: string}
        text: {type: string, description: In the form of correct_text}
        is_correct: {type: boolean}
    LateAnswerAcceptance:
      type: object
      required: [quiz_id]
      properties:
        quiz_id: {type: integer}
        user: {$ref: "#/components/schemas/User"}
        is_for_all: {type: boolean, description: Takes the place of user}
    RankedStudent:
      type: object
      properties:
        rank: {type: integer}
        name: {type: string}
        marks: {type: number}
    OwnQuizResult:
      type: object
      properties:
        text: {type: string}
        options: {type: array, items: {type: string}}
        correct: {type: integer, description: "The number of an option, from 1, or -1 unless kind is single"}
        kind: {$ref: "#/components/schemas/QuizKind"}
        correct_text: {type: string, description: "As in B, AC or 9.81. Empty in a poll"}
        tolerance: {type: string, description: The distance from correct_text up to which a number is correct}
        marks: {type: number, description: What a correct answer gains}
        penalty: {type: number, description: What a wrong answer loses}
        answer: {type: integer, description: 0 unless the student has chosen a single option}
        answer_text: {type: string, description: "In the form of correct_text, or empty"}
        is_correct: {type: boolean}
        is_late: {type: boolean, description: "The answer was late and has not been accepted, so it is not scored"}
    Encoder:
      type: object
      properties:
        class: {type: integer}
        has_video: {type: boolean}
        is_cut_off: {type: boolean, description: Its gateway reaches no core}
        problems: {type: array, items: {type: string}, description: Empty while the stream plays}
    Report:
      type: object
      nullable: true
      description: Null for a node that did not answer
      properties:
        version: {type: string}
        is_ready: {type: boolean}
        is_draining: {type: boolean}
        uptime_seconds: {type: integer}
        cpu_cores: {type: number}
        sent_mbps: {type: number}
        has_failed_reload: {type: boolean}
        credential_problems: {type: array, items: {type: string}}
        reaches_no_core: {type: boolean, description: A relay without a class can connect to no core}
        full_resource: {type: string, enum: [memory, disk]}
        damaged_stores: {type: array, items: {type: string}}
        tombstones: {type: object, description: Only in replies between nodes}
        quality_problems: {type: array, items: {type: string}, description: "What keeps a gateway from storing, labeling or removing quality records"}
        webhook_failure: {type: string, description: The last attempt of the webhook that a gateway is repeating}
        is_turn_full: {type: boolean, description: Whether a gateway has as many TURN allocations as it accepts}
        whep_refusal: {type: string, description: Why a gateway takes no more WHEP viewers}
        whep_problems: {type: array, items: {type: string}, description: The classes whose video some WHEP players of a gateway cannot play}
        recorder: {$ref: "#/components/schemas/Recorder"}
        encoders: {type: array, items: {$ref: "#/components/schemas/Encoder"}}
        settings: {type: object, additionalProperties: {type: string}, description: "The values that the node uses of its cluster file, by name"}
        webhook_keys: {type: string, description: "A digest of a gateway's webhook keys"}
        tls_certificate: {type: string, description: "A digest of a gateway's tls_certificate"}
        token_keys: {type: string, description: "A digest of a gateway's token keys"}
        expiry_unix_seconds: {type: integer, description: "retention_days before the node's clock"}
        ticket_keys: {type: string, description: "The IDs of the ticket keys in hexadecimal, the sealing one first, and then their digest"}
        proof_key: {type: string, description: A digest of the key that verifies the sessions that relays name}
        drained_nodes: {type: array, items: {type: integer}, description: The nodes that a gateway knows to have been drained}
        branches: {type: array, items: {$ref: "#/components/schemas/Branch"}}
        replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
        connections: {type: array, items: {$ref: "#/components/schemas/Connection"}}
        exclusion: {type: string, enum: [banned, removed]}
    Branch:
      type: object
      description: One node's part of a class's tree. An age of -1 means never
      properties:
        class: {type: integer}
        viewer_count: {type: integer}
        on_time_count: {type: integer}
        layer_counts: {$ref: "#/components/schemas/LayerCounts"}
        standby_count: {type: integer}
        sent_bytes: {type: integer, description: Sent to people since the node joined the class}
        parents: {$ref: "#/components/schemas/NodeIDs"}
        has_teacher: {type: boolean}
        heartbeat_age_ms: {type: integer}
        teacher_audio_age_ms: {type: integer}
    Replica:
      type: object
      properties:
        group: {type: integer, description: "A shard, or 255 for the directory"}
        leader: {type: integer}
        term: {type: integer}
        is_serving: {type: boolean}
        lagging_followers: {$ref: "#/components/schemas/NodeIDs"}
        differing_classes: {type: array, items: {type: integer}, description: "Archived classes whose files differ from the leader's"}
        state: {type: string}
    PersonStatus:
      type: object
      properties:
        diagnosis: {type: string}
        connections: {type: array, items: {$ref: "#/components/schemas/Connection"}}
        silent_nodes: {type: array, items: {type: string}}
    Connection:
      type: object
      properties:
        node: {type: string}
        session: {$ref: "#/components/schemas/Session"}
        state: {type: string, enum: [active, standby, dismissed, whep]}
        is_on_stage_path: {type: boolean}
        has_playout_report: {type: boolean, description: "The client says on this connection whether it hears on time. Only a student does, on the connection that it plays from"}
        is_on_time: {type: boolean, description: "False without has_playout_report"}
        is_teacher: {type: boolean}
        is_waiting: {type: boolean, description: "The student waits for room at this relay"}
        silence_ms: {type: integer}
        delay_ms: {type: integer}
        round_trip_ms: {type: integer}
        loss_percent: {type: integer}
        capacity_kbps: {type: integer}
        layer: {type: integer, description: "The layer of the teacher's video, or -1"}
