package gateway

import (
	"zuhra.academy/classroom/internal/api"
)

// These are the paths of the operations that package api does not name.
const (
	classPath           = api.ClassesPath + "/{name}"
	attendancePath      = classPath + "/attendance"
	attendanceCSVPath   = attendancePath + ".csv"
	auditPath           = classPath + "/audit"
	boardPDFPath        = classPath + "/board.pdf"
	usagePath           = classPath + "/usage"
	logPath             = classPath + "/log"
	coursePath          = api.CoursesPath + "/{course}"
	courseBansPath      = coursePath + "/bans"
	courseBanPath       = courseBansPath + "/{user}"
	viewerCodePath      = classPath + "/viewer-codes/{code}"
	downloadPath        = recordingPath + "/download"
	encoderPath         = classPath + "/encoder"
	studentPath         = api.StudentsPath + "/{user}"
	undeletionPath      = classPath + "/undeletion"
	lateAnswersPath     = classPath + "/late-answers"
	notesPath           = classPath + "/notes"
	notesPagePath       = notesPath + "/{page}"
	notesSlidePath      = notesPagePath + "/slides/{slide}"
	notesPDFPath        = notesPath + ".pdf"
	ownResultsPath      = classPath + "/results/me"
	personPath          = classPath + "/people/{user}"
	qualityPath         = classPath + "/quality"
	studentQualityPath  = personPath + "/quality"
	quizzesPath         = classPath + "/quizzes"
	questionsPath       = classPath + "/questions"
	questionsCSVPath    = questionsPath + ".csv"
	rankingPath         = classPath + "/ranking"
	recordingPath       = classPath + "/recording"
	recordingFilePath   = recordingPath + "/files/{file}"
	recordingAccessPath = recordingPath + "/access"
	viewsPath           = recordingPath + "/views"
	voicePath           = recordingPath + "/voices/{user}"
	captionsPath        = recordingPath + "/captions"
	slidePath           = classPath + "/pages/{page}/slide"
	// slideImagePath names a stored image by its ID.
	slideImagePath = classPath + "/slides/{slide}"
)
